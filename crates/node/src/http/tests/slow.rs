//! Slow clients, and the others that have the same address because all are behind one proxy.

use kestrel_client::{AccountsQuery, MAX_ADDRESSES, MAX_BATCH};
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    time::{sleep, timeout},
};

use super::*;
use crate::http::{
    sender::{Sender, cpu_limit},
    uploads::{Bodies, Kind, MAX_BATCH_BYTES},
};

/// Waits until so many bytes of bodies are held that have no turn to be worked on.
async fn await_held(rig: &Rig, bytes: usize) {
    let held = async {
        while rig.api.0.bodies.held_by(Some([127, 0, 0, 1].into())) < bytes {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, held).await.unwrap();
}

/// Sends a batch of `length` bytes but for its last.
async fn stall(rig: &Rig, length: usize) -> TcpStream {
    let mut stream = TcpStream::connect(rig.api.address()).await.unwrap();
    let head = "POST /v1/transfers HTTP/1.1\r\nContent-Type: application/octet-stream\r\n";
    let head = format!("{head}Content-Length: {length}\r\n\r\n");
    stream.write_all(&[head.into(), vec![0; length - 1]].concat()).await.unwrap();
    stream
}

#[tokio::test]
async fn a_stalled_upload_stops_no_payment_batch_or_block_of_its_address() {
    let mut rig = Rig::starting(Limits { stall: PATIENCE, ..Limits::default() }).attached();
    rig.finalize(Vec::new(), Vec::new(), true).await;
    let stalled = stall(&rig, MAX_BATCH_BYTES).await;
    await_held(&rig, MAX_BATCH_BYTES - 1).await;

    for count in [1, MAX_BATCH] {
        let batch = vec![rig.pay(0, 1, 0); count];
        assert_eq!(rig.client.submit(&batch).await.unwrap().accepted, count);
    }
    assert_eq!(rig.request("GET", "/v1/blocks/1").send().await.unwrap().status(), 200);
    assert!(stalled.try_read(&mut [0]).is_err(), "they waited until it was given up");
}

#[tokio::test]
async fn stalled_uploads_give_their_room_to_a_later_one_of_their_address() {
    let rig = Rig::starting(Limits { body_bytes: 2000, stall: PATIENCE, ..Limits::default() });
    let _stalled = [stall(&rig, 1001).await, stall(&rig, 1001).await];
    await_held(&rig, 2000).await;
    assert_eq!(rig.client.submit(&[rig.pay(0, 1, 0)]).await.unwrap().accepted, 1);
}

#[tokio::test]
async fn a_list_that_waits_for_its_height_holds_no_turn() {
    let rig = Rig::running();
    let addresses = vec![address(0); MAX_ADDRESSES];
    let query = AccountsQuery { addresses, height: Some(99), proof: false };
    let free = async {
        await_held(&rig, serde_json::to_vec(&query).unwrap().len()).await;
        rig.api.0.addresses.available_permits()
    };
    tokio::select! {
        _ = rig.client.accounts(&query) => panic!("it held a turn until it was refused"),
        free = free => assert_eq!(free, accounts::ADDRESSES_AT_ONCE),
    }
}

#[tokio::test(start_paused = true)]
async fn bodies_stay_unread_while_whole_ones_wait_for_a_slow_node() {
    let limits = Limits { body_bytes: 3 * MAX_BATCH_BYTES, ..Limits::default() };
    let (bodies, sender) =
        (Bodies::new(&limits), Sender::new([127, 0, 0, 1].into(), cpu_limit(1.0)));
    let query = async || {
        let body = vec![0; MAX_BATCH_BYTES].into();
        let (_, mut upload) = bodies.read(Kind::Query, &sender, body, MAX_BATCH_BYTES).await?;
        upload.turn_to_query().await?;
        sleep(limits.stall).await;
        Reply::Ok(())
    };
    let replies = futures::future::join_all((0..8).map(|_| query())).await;
    assert_eq!(replies.iter().flatten().count(), 8);
}

#[tokio::test(start_paused = true)]
async fn queries_that_wait_for_the_node_hold_up_no_batch_of_their_address() {
    let (bodies, sender) =
        (Bodies::new(&Limits::default()), Sender::new([127, 0, 0, 1].into(), cpu_limit(1.0)));
    let read = |kind| bodies.read(kind, &sender, vec![0; MAX_BATCH_BYTES].into(), MAX_BATCH_BYTES);
    let _endless_query = sender.acquire(1.0).await;
    let query = async { read(Kind::Query).await?.1.turn_to_query().await };
    let batch = async { read(Kind::Submission).await?.1.turn_to_submit().await };
    tokio::select! {
        biased;
        _ = query => panic!("it had no turn"),
        taken = timeout(PATIENCE, batch) => assert!(taken.is_ok_and(|it| it.is_ok())),
    }
}
