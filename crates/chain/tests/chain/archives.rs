//! Nodes that leave their old blocks to archives, and fetch blocks on demand.

mod objects;
mod places;
mod server;

use std::{
    fs,
    io::{Read, Write},
    net::TcpListener,
    ops::RangeInclusive,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use kestrel_chain::{Absent, AccountIndex, Archives, Credentials, Folders, Place, Wanted};
use kestrel_disk::{Disk, MemoryDisk};
use kestrel_ledger::{Action, Address, Block, Signature, Tip, Transfer, Trust, testing};
use kestrel_trie::Hash;
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::{
    minio::Minio,
    repair::missing,
    world::{FOLLOWER, Node, Options, World, eventually, happens, via},
};

const FILE: u64 = 1024;
/// So many blocks stay on each disk.
const NEWEST: u64 = 60;

/// Real blocks, of which only a few have a certificate of their own, since checking one takes long.
struct Long {
    world: World,
    blocks: Vec<Arc<Block>>,
}

impl Long {
    fn new() -> Self {
        let world = World::new();
        Self { blocks: vec![world.genesis().block().clone()], world }
    }

    fn height(&self) -> u64 {
        self.blocks.len() as u64 - 1
    }

    /// Gives the `nodes` blocks up to `top`.
    async fn grow(&mut self, top: u64, nodes: &[&Node]) {
        for height in self.blocks.len() as u64..=top {
            let Tip { block, certificate, .. } =
                self.world.committee.extend(Hash([1; 32]), payments(height), Vec::new());
            let certificate = (height % 12 == 0 || height == top).then_some(certificate);
            let add = |node: &&Node| {
                let (chain, block, certificate) =
                    (node.chain.clone(), block.clone(), certificate.clone());
                async move { chain.add(block, certificate).await.unwrap() }
            };
            futures::future::join_all(nodes.iter().map(add)).await;
            self.blocks.push(block);
        }
    }

    fn start(&mut self, index: usize, options: Options, places: Vec<Place>, bound: u64) -> Node {
        let dir = options.dir.or_else(|| Some(Arc::new(in_memory())));
        let node = self.world.start(index, Options { dir, ..options });
        node.chain.use_archives(Archives { places, bound, newest: NEWEST, own_disk: None });
        node.chain.allow_backfill(true);
        node
    }

    fn object(&self, height: u64) -> String {
        format!("{}/000000000000/{height:012}.pack-v1", self.world.genesis().chain_id())
    }

    async fn assert_serves(&self, node: &Node, heights: RangeInclusive<u64>) {
        let trust = &Trust::new(self.world.genesis());
        let check = async |height| {
            let true_one = &self.blocks[height as usize];
            eventually(async || {
                node.chain
                    .block_in_history(height)
                    .await
                    .inspect(|it| assert_eq!(it, true_one))
                    .is_ok()
            })
            .await;
            if height % 101 == 1 {
                let proof = node.chain.proof(height).await.unwrap();
                assert_eq!(trust.verify_final(&proof), Ok(true_one.header()));
            }
        };
        stream::iter(heights.clone().step_by(64))
            .for_each_concurrent(4, async |first| {
                for height in first..=*heights.end().min(&(first + 63)) {
                    check(height).await;
                }
            })
            .await;
    }
}

/// One object is too large to be read whole for one block.
fn payments(height: u64) -> Vec<Transfer> {
    let (from, to, signature) = (Address([1; 32]), Address([2; 32]), Signature([0; 64]));
    let one = Transfer { from, to, amount: 1, nonce: height, signature };
    match height {
        32..48 => vec![one; 2000],
        _ => vec![one; (height % 50 == 5).into()],
    }
}

/// Thousands of syncs are quick there.
fn in_memory() -> TempDir {
    TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap()
}

fn folder(dir: &std::path::Path) -> Place {
    Place::folder(dir.into()).unwrap()
}

/// The numbers of its files of blocks.
fn files(node: &Node) -> Vec<u64> {
    let names = fs::read_dir(node.dir.path()).unwrap().map(|it| it.unwrap().file_name());
    let mut numbers = Vec::from_iter(
        names.filter_map(|it| it.to_str()?.strip_suffix(".blocks-v1")?.parse().ok()),
    );
    numbers.sort();
    numbers
}

async fn is_stuck(node: &Node) {
    eventually(async || node.chain.history_report().is_stuck).await;
}

/// Until each archive has been seen to have all but the newest blocks.
async fn has_archived(node: &Node) {
    let has_all = |it: &kestrel_chain::ArchiveState| it.missing_blocks.is_some_and(|it| it <= 50);
    eventually(async || node.chain.history_report().archives.iter().all(has_all)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_write_ten_times_their_bound_through_outages_and_wrong_objects_and_a_blank_one_serves_all()
 {
    const BOUND: u64 = 300 << 10;
    let (mut long, (one, mut other)) = (Long::new(), tokio::join!(Minio::new(), Minio::new()));
    let places = |a: &Minio, b: &Minio| vec![a.place("127.0.0.1"), b.place("127.0.0.1")];
    let [first, second] =
        [0, 1].map(|it| long.start(it, Options::default(), places(&one, &other), BOUND));
    let is_bounded =
        async |node: &Node, oldest| eventually(async || files(node)[0] >= oldest).await;
    long.grow(2 * FILE + 100, &[&first, &second]).await;
    tokio::join!(is_bounded(&first, 1), is_bounded(&second, 1));

    // One hangs, and the other has wrong objects where the next blocks are to go.
    one.signal(Signal::STOP);
    let (bucket, at) = (other.client(), |long: &Long, height| Path::from(long.object(height)));
    let real = bucket.get(&at(&long, 64)).await.unwrap().bytes().await.unwrap();
    let wrong = [Vec::new(), vec![7; 3000], real.to_vec(), real[..100].to_vec()];
    for (height, object) in (3 * FILE..).step_by(16).zip(wrong) {
        bucket.put(&at(&long, height), object.into()).await.unwrap();
    }
    long.grow(5 * FILE + 100, &[&first, &second]).await;
    long.assert_serves(&first, 1..=50).await;
    let works =
        |node: &Node, index: usize| node.chain.history_report().archives[index].problem.is_none();
    eventually(async || !works(&first, 0)).await;
    is_stuck(&first).await;
    assert!([&first, &second].iter().all(|it| files(it).ends_with(&[2, 3, 4, 5])));
    one.signal(Signal::CONT);
    tokio::join!(is_bounded(&first, 4), is_bounded(&second, 4));
    let folder = Path::from(long.object(0).rsplit_once('/').unwrap().0);
    let all = bucket.list_with_delimiter(Some(&folder)).await.unwrap().objects;
    assert_eq!(all.iter().filter(|it| it.location.extension() == Some("aside")).count(), 4);

    // The other dies, and a node restarts meanwhile.
    other.kill();
    let options = Options { dir: Some(second.stop()), ..Options::default() };
    let second = long.start(FOLLOWER, options, places(&one, &other), BOUND);
    long.grow(8 * FILE + 100, &[&first, &second]).await;
    is_stuck(&second).await;
    assert!(
        [&first, &second].iter().all(|it| files(it).ends_with(&[5, 6, 7, 8]) && files(it)[0] >= 4)
    );
    other.start().await;
    tokio::join!(is_bounded(&first, 7), is_bounded(&second, 7));
    eventually(async || first.chain.history_report().bytes <= BOUND).await;
    let written: u64 = bucket
        .list_with_delimiter(Some(&folder))
        .await
        .unwrap()
        .objects
        .iter()
        .map(|it| it.size)
        .sum();
    assert!(written >= 10 * BOUND, "{written}");

    // Objects change and vanish after every node has deleted their blocks.
    one.client().put(&at(&long, 160), real.into()).await.unwrap();
    one.client().put(&at(&long, 480), Vec::new().into()).await.unwrap();
    bucket.delete(&at(&long, 2 * FILE)).await.unwrap();
    let blank = long.start(FOLLOWER + 1, via(&[&first]), places(&one, &other), BOUND);
    long.assert_serves(&blank, 1..=1).await;
    eventually(async || missing(&blank) == Some(0)).await;
    drop((first, second));
    long.assert_serves(&blank, 1..=long.height()).await;
    assert_eq!(files(&blank), [8], "it has copied the archive");

    // It has mended both, so either is enough.
    has_archived(&blank).await;
    for height in [160, 480, 2 * FILE] {
        let read =
            async |it: &Minio| it.client().get(&at(&long, height)).await.ok()?.bytes().await.ok();
        eventually(async || read(&one).await.is_some() && read(&one).await == read(&other).await)
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_names_for_one_place_are_one_copy() {
    let (mut long, minio, dir) = (Long::new(), Minio::new().await, in_memory());
    let [first, second] = ["a", "b"].map(|it| dir.path().join(it));
    [&first, &second].into_iter().for_each(|it| fs::create_dir(it).unwrap());
    let by_two_hosts = vec![minio.place("127.0.0.1"), minio.place("localhost")];
    let nodes = [(0, by_two_hosts), (1, vec![folder(&first), folder(&second)])];
    let nodes = nodes.map(|(index, places)| long.start(index, Options::default(), places, 1));
    long.grow(FILE + 100, &nodes.each_ref()).await;
    for node in &nodes {
        has_archived(node).await;
        let says_so = |it: &kestrel_chain::ArchiveState| {
            it.problem.as_ref().is_some_and(|it| it.contains("not independent"))
        };
        eventually(async || node.chain.history_report().archives.iter().all(says_so)).await;
        is_stuck(node).await;
        assert_eq!(files(node), [0, 1]);
    }
}

/// A node with one folder as its archive, and one named keeper.
async fn with_a_keeper(keeper_is_bounded: bool, options: Options) -> (Long, Node, Node, TempDir) {
    let (mut long, dir) = (Long::new(), in_memory());
    let places = Vec::from_iter(keeper_is_bounded.then(|| folder(dir.path())));
    let keeper = long.start(0, Options::default(), places, u64::MAX);
    let node = long.start(1, options, vec![folder(dir.path())], 1);
    node.chain.name_keepers(vec![keeper.network.address().clone()]);
    node.chain.approach_gate();
    long.grow(2 * FILE + 100, &[&node, &keeper]).await;
    (long, node, keeper, dir)
}

/// Only a node that is current or at a gate asks its keepers.
async fn asking(node: &Node, holds: impl Fn() -> bool) {
    eventually(async || (node.chain.approach_gate(), holds()).1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keeper_is_a_second_place_but_what_a_piece_needs_stays() {
    let options = Options { needed_from: Some(2 * FILE - 1), ..Options::default() };
    let (long, node, _keeper, _dir) = with_a_keeper(false, options).await;
    asking(&node, || files(&node)[0] > 0 && !node.chain.history_report().is_stuck).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(files(&node), [1, 2]);
    node.chain.keep_above(None);
    // A start on a full disk waits for this.
    tokio::select! {
        () = node.chain.drop_old_blocks() => assert_eq!(files(&node), [2]),
        () = asking(&node, || false) => {}
    }

    // A piece of a peer may need them again.
    node.chain.download(20..=50).await.unwrap();
    assert_eq!(node.chain.block(20).await.unwrap(), long.blocks[20]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_filled_while_the_archives_were_away_gets_room_at_the_next_start() {
    fill_and_restart(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_whose_set_has_changed_since() {
    fill_and_restart(true).await;
}

async fn fill_and_restart(set_changes: bool) {
    let (mut long, disk) = (Long::new(), MemoryDisk::new());
    let on = |disk: &MemoryDisk, options| {
        let folders =
            Folders { archive: Arc::new(disk.clone()), voted: Arc::new(MemoryDisk::new()) };
        Options { folders: Some(folders), ..options }
    };
    let peer = long.start(0, Options::default(), Vec::new(), 0);
    let node = long.world.start(FOLLOWER, on(&disk, Options::default()));
    long.grow(FILE + 195, &[&node, &peer]).await;
    node.chain.flush().await.unwrap();
    // The last blocks find room, and their headers do not.
    let file = disk.open("0000000001.headers-v1").unwrap();
    let mut headers = vec![0; file.size().unwrap() as usize];
    file.read(0, &mut headers).unwrap();
    long.grow(FILE + 202, &[&node, &peer]).await;
    node.chain.flush().await.unwrap();
    drop(node);
    file.truncate(0).and_then(|()| file.write(0, &headers)).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    if set_changes {
        let change = long.world.committee.change(Action::Add(testing::candidate(4)));
        let tip = long.world.committee.extend(Hash([1; 32]), Vec::new(), vec![change]);
        long.blocks.push(tip.block.clone());
        peer.add(&[tip]).await;
    }
    // With certificates of their own, since one is a handover.
    let tips = long.world.grow(40).to_vec();
    peer.add(&tips).await;

    let node = long.world.start(FOLLOWER, on(&disk, via(&[&peer])));
    let dirs = [in_memory(), TempDir::new().unwrap()];
    let places = Vec::from_iter(dirs.iter().map(|it| folder(it.path())));
    node.reaches(peer.height()).await;
    node.chain.use_archives(Archives { places, bound: 1, newest: NEWEST, own_disk: None });
    node.chain.drop_old_blocks().await;
    let files = || disk.list().unwrap().into_iter().filter(|it| it.contains(".blocks")).count();
    assert!(happens(async || files() == 1).await, "the disk stays full");

    disk.set_capacity(None);
    node.chain.allow_backfill(true);
    peer.add(long.world.grow(1)).await;
    eventually(async || missing(&node) == Some(0)).await;
    long.assert_serves(&node, FILE - 10..=FILE + 202).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keeper_that_may_delete_is_none() {
    let (_long, node, keeper, _dir) = with_a_keeper(true, Options::default()).await;
    has_archived(&node).await;
    let asked = tokio::time::Instant::now();
    asking(&node, || asked.elapsed() > Duration::from_secs(8)).await;
    assert!(node.chain.history_report().is_stuck && !keeper.chain.keeps_all_blocks());
    assert_eq!(files(&node), [0, 1, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_was_read_back_earlier_does_not_count() {
    let options = Options { needed_from: Some(1), ..Options::default() };
    let (long, node, keeper, dir) = with_a_keeper(false, options).await;
    has_archived(&node).await;
    // The keeper has lost one block, and an object cannot be read or written.
    crate::repair::rot(keeper.dir.path(), 700);
    keeper.chain.allow_backfill(false);
    let object: PathBuf = dir.path().join(long.object(FILE + 16));
    fs::remove_file(&object).and_then(|()| fs::create_dir(&object)).unwrap();
    node.chain.keep_above(None);
    let asked = tokio::time::Instant::now();
    asking(&node, || {
        asked.elapsed() > Duration::from_secs(6) && node.chain.history_report().is_stuck
    })
    .await;
    assert_eq!(files(&node), [0, 1, 2]);
    fs::remove_dir(&object).unwrap();
    asking(&node, || files(&node) == [0, 2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wipe_counts_on_archives_once_they_are_read_back() {
    let options = Options { needed_from: Some(1), ..Options::default() };
    let (long, node, _keeper, _dir) = with_a_keeper(false, options).await;
    has_archived(&node).await;
    let began = tokio::time::Instant::now();
    let scarce = || node.chain.after_wipe(began.elapsed(), &[]).map(|it| it.scarce_blocks);
    assert!(scarce().is_none_or(|it| it >= long.height() - 1));
    asking(&node, || scarce().is_some_and(|it| it <= 16)).await;
}

/// Until the node finds its folder away, or back.
async fn finds_its_archive(node: &Node, works: bool) {
    asking(node, || node.chain.history_report().archives[0].problem.is_none() == works).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_place_that_has_gone_is_no_copy_of_deleted_blocks() {
    let (_long, node, keeper, dir) = with_a_keeper(false, Options::default()).await;
    asking(&node, || files(&node) == [2] && missing(&node) == Some(0)).await;
    let away = dir.path().with_extension("away");
    fs::rename(dir.path(), &away).unwrap();
    finds_its_archive(&node, false).await;
    let without_the_folder = missing(&node);
    fs::rename(&away, dir.path()).unwrap();
    assert_eq!(without_the_folder, Some(2 * FILE - 1));
    asking(&node, || missing(&node) == Some(0)).await;
    drop(keeper);
    asking(&node, || missing(&node) == Some(2 * FILE - 1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wipe_counts_on_no_archive_that_has_gone_since_it_was_read_back() {
    let options = Options { needed_from: Some(1), ..Options::default() };
    let (long, node, _keeper, dir) = with_a_keeper(false, options).await;
    has_archived(&node).await;
    let began = tokio::time::Instant::now();
    let scarce = || node.chain.after_wipe(began.elapsed(), &[]).map(|it| it.scarce_blocks);
    asking(&node, || scarce().is_some_and(|it| it <= 16)).await;
    drop(dir);
    finds_its_archive(&node, false).await;
    assert!(scarce() >= Some(long.height() - 1), "{:?}", scarce());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_that_is_emptied_while_it_is_read_back_does_not_count() {
    let (mut long, dir, slow) = (Long::new(), in_memory(), in_memory());
    let keeper = long.start(0, Options::default(), Vec::new(), 0);
    let options = Options { needed_from: Some(1), ..Options::default() };
    let node = long.start(1, options, vec![folder(dir.path()), folder(slow.path())], 1);
    node.chain.name_keepers(vec![keeper.network.address().clone()]);
    long.grow(FILE + 100, &[&node, &keeper]).await;
    has_archived(&node).await;
    let asked = tokio::time::Instant::now();
    asking(&node, || asked.elapsed() > Duration::from_secs(2)).await;

    // The slow one holds the reading up at a pipe, and then fails. The other shows its end by its last object.
    let (pipe, last) = (slow.path().join(long.object(0)), dir.path().join(long.object(FILE - 16)));
    fs::remove_file(&pipe).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    fs::remove_file(&last).unwrap();
    node.chain.keep_above(None);
    asking(&node, || last.exists()).await;

    let (chain, empty) = (long.world.genesis().chain_id().to_string(), in_memory());
    fs::create_dir_all(empty.path().join(long.object(160))).unwrap();
    fs::rename(dir.path().join(&chain), dir.path().join("old")).unwrap();
    fs::rename(empty.path().join(&chain), dir.path().join(&chain)).unwrap();
    asking(&node, || dir.path().join(&chain).join("marks").exists()).await;
    let spoilt = slow.path().join(long.object(160));
    fs::remove_file(&spoilt).and_then(|()| fs::create_dir(&spoilt)).unwrap();
    let _writer = fs::File::options().read(true).write(true).open(&pipe).unwrap();
    let freed = tokio::time::Instant::now();
    let is_stuck = || node.chain.history_report().is_stuck && freed.elapsed().as_secs() >= 5;
    asking(&node, || is_stuck() || files(&node) == [1]).await;
    assert_eq!(files(&node), [0, 1], "only the keeper has block 160");
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_make_a_node_fetch_only_so_many_bytes_a_second() {
    let (long, node, keeper, dir) = with_a_keeper(false, Options::default()).await;
    asking(&node, || files(&node) == [2]).await;
    drop(keeper);
    // Each request reads all of this, and leaves nothing in memory.
    fs::write(dir.path().join(long.object(160)), vec![0; 4 << 20]).unwrap();
    let began = tokio::time::Instant::now();
    for _ in 0..20 {
        assert_eq!(node.chain.block_in_history(165).await, Err(Absent::NotYet));
    }
    assert!(began.elapsed() > Duration::from_secs(3), "80 MB in {:?}", began.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_without_archives_and_the_index_by_account_get_deleted_blocks() {
    let (mut long, node, keeper, dir) = with_a_keeper(false, Options::default()).await;
    asking(&node, || files(&node) == [2]).await;
    drop(keeper);
    let peer = long.start(FOLLOWER, via(&[&node]), Vec::new(), 0);
    eventually(async || missing(&peer) == Some(0) && peer.height() > 0).await;
    assert_eq!(peer.chain.block(1).await.unwrap(), long.blocks[1]);

    let blank =
        long.start(FOLLOWER + 1, via(&[&node]), vec![folder(dir.path()), folder(dir.path())], 1);
    let index = AccountIndex::new(blank.chain.clone(), blank.dir.path().join("index"));
    let indexing = tokio::spawn(index.clone().run(tokio::runtime::Handle::current()));
    let (address, positions) = (payments(5)[0].to, 1 << 16..=long.height() << 16);
    let wanted = Wanted { address, positions, is_descending: false, limit: 1, receipts: None };
    eventually(async || index.find(wanted.clone()).await.is_ok_and(|it| it.rows[0].height == 5))
        .await;
    assert_eq!(files(&blank), [2]);
    indexing.abort();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_last_copy_that_reads_wrong_for_a_while_is_left_alone_and_served_again() {
    let (long, node, keeper, dir) = with_a_keeper(false, Options::default()).await;
    asking(&node, || files(&node) == [2]).await;
    drop(keeper);
    let path = dir.path().join(long.object(160));
    let sound = fs::read(&path).unwrap();
    // Its last block, which has no certificate of its own, is well formed but names another root.
    let mut forged = sound.clone();
    forged[sound.windows(32).rposition(|it| it == [1; 32]).unwrap() + 16] ^= 2;
    fs::write(&path, forged).unwrap();
    assert_eq!(node.chain.block_in_history(175).await, Err(Absent::NotYet));
    fs::write(&path, &sound[..2000]).unwrap();
    assert_eq!(node.chain.block_in_history(175).await, Err(Absent::NotYet));
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(fs::read(&path).unwrap(), sound[..2000]);
    fs::write(&path, sound).unwrap();
    assert_eq!(node.chain.block_in_history(175).await.unwrap(), long.blocks[175]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_is_away_or_on_the_own_disk_is_not_written() {
    let (mut long, dir) = (Long::new(), in_memory());
    let node = long.world.start(0, Options::default());
    let (places, own_disk) =
        (vec![folder(&dir.path().join("away")), folder(dir.path())], Some(dir.path().into()));
    node.chain.use_archives(Archives { places, bound: 1, newest: NEWEST, own_disk });
    long.grow(100, &[&node]).await;
    eventually(async || node.chain.history_report().archives.iter().all(|it| it.problem.is_some()))
        .await;
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_is_only_ever_sought_at_its_url_with_its_key() {
    let key = Credentials { id: "the-id", secret: "secret", region: "here" };
    for url in [
        "",
        "s3://blocks",
        "blocks",
        "http://127.0.0.1",
        "http://127.0.0.1/a/b",
        "http://a:b@127.0.0.1/a",
        "http://127.0.0.1/a?b",
    ] {
        assert!(Place::bucket(url, &key).is_err(), "{url}");
    }
    assert!(
        Place::bucket("http://127.0.0.1/a", &Credentials { id: "", secret: "", ..key }).is_err()
    );

    let [server, elsewhere] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [own, other] = [&server, &elsewhere].map(|it| it.local_addr().unwrap());
    let mut long = Long::new();
    let node = long.start(
        0,
        Options::default(),
        vec![Place::bucket(&format!("http://{own}/a"), &key).unwrap()],
        1,
    );
    long.grow(1, &[&node]).await;
    let redirect = move || {
        for mut call in server.incoming().flatten().take(3) {
            let mut request = [0; 4096];
            let length = call.read(&mut request).unwrap();
            assert!(String::from_utf8_lossy(&request[..length]).contains("Credential=the-id/"));
            write!(call, "HTTP/1.1 307 Go\r\nLocation: http://{other}/\r\nConnection: close\r\nContent-Length: 0\r\n\r\n").unwrap();
        }
    };
    tokio::task::spawn_blocking(redirect).await.unwrap();
    elsewhere.set_nonblocking(true).unwrap();
    assert!(elsewhere.accept().is_err());
}

#[tokio::test]
async fn a_joiner_serves_any_block_at_once_and_writes_none() {
    let mut world = World::new();
    world.grow(25);
    world.change(Action::Add(testing::candidate(4)));
    world.grow(30);
    let full = world.start_full(FOLLOWER).await;
    let joiner = world.start(FOLLOWER + 1, via(&[&full]));
    let short = world.start(FOLLOWER + 2, Options { keep_blocks: Some(20), ..via(&[&full]) });
    tokio::join!(joiner.reaches(world.height()), short.reaches(world.height()));
    for tip in &world.tips {
        assert_eq!(joiner.chain.block_in_history(tip.height()).await.unwrap(), tip.block);
        assert_eq!(joiner.chain.proof(tip.height()).await.unwrap().certificate, tip.certificate);
    }
    assert_eq!(joiner.chain.block(1).await, Err(Absent::NotYet));
    assert_eq!(short.chain.block_in_history(1).await, Err(Absent::Dropped));
}
