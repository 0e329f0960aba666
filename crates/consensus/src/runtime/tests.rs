use std::future::pending;

use commonware_runtime::{Blob, ReadOptions, Storage, WriteOptions};

use super::*;

fn run_in_folder(test: impl AsyncFnOnce(Context)) -> Result<tempfile::TempDir, Error> {
    let folder = tempfile::tempdir().unwrap();
    run(VoteStore::open(folder.path()).unwrap().into(), Sockets::default(), async |context| {
        test(context).await;
        Ok(folder)
    })
}

#[test]
fn a_guard_ends_a_task_and_its_children_and_no_other() {
    let test = async |context: Context| {
        let (guarded, (sender, child)) = (context.child("guarded"), oneshot::channel());
        let guard = guarded.guard_tasks();
        let task = guarded.spawn(async |it| {
            let _ = sender.send(it.child("child").spawn(|_| pending::<()>()));
            pending::<()>().await
        });
        let child = child.await.unwrap();
        let other =
            context.child("other").spawn(async |_| [task.await, child.await].map(|it| it.is_err()));
        drop(guard);
        assert_eq!(other.await.unwrap(), [true; 2]);
    };
    run_in_folder(test).unwrap();
}

#[test]
fn a_panic_in_any_task_ends_the_run() {
    let ended = run_in_folder(async |context| {
        let _task: Handle<()> = context.child("task").spawn(async |_| panic!("on purpose"));
        pending().await
    });
    assert!(matches!(ended, Err(Error::Stopped(Part::Engine))));
}

#[test]
fn a_blob_outside_the_journal_never_reaches_the_disk_and_can_be_read_after_its_removal() {
    let folder = run_in_folder(async |context| {
        let (blob, _) = context.open("recent", b"1").await.unwrap();
        blob.write_at(1, vec![7], WriteOptions::SYNC).await.unwrap();
        assert_eq!(context.open("recent", b"1").await.unwrap().1, 2);
        context.remove("recent", Some(b"1")).await.unwrap();
        assert!(context.scan("recent").await.unwrap().is_empty());
        assert_eq!(
            blob.read_at(0, 2, ReadOptions::default()).await.unwrap().coalesce().as_ref(),
            [0, 7]
        );
        assert!(blob.read_at(1, 2, ReadOptions::default()).await.is_err());
    });
    assert_eq!(folder.unwrap().path().read_dir().unwrap().count(), 1, "it has only the marks");
}
