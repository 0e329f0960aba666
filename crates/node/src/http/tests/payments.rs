//! The stream of payments.

use std::{num::NonZero, sync::mpsc};

use kestrel_client::{Error, MAX_POSTED, MAX_WATCHED, StreamQuery, VerifyingClient, retry};
use kestrel_ledger::{Action, Block, testing::candidate};
use kestrel_work::{Pool, Urgency};
use tokio::time::timeout;

use super::*;

#[tokio::test]
async fn a_stream_has_each_block_once_and_resumes_after_its_last_event() {
    let mut rig = Rig::running();
    let to_itself = account_key(9).transfer(rig.committee.genesis().chain_id(), address(9), 1, 0);
    let sent = [rig.pay(0, 5, 0), rig.pay(1, 5, 0), to_itself];
    rig.finalize(sent.into(), Vec::new(), false).await;
    rig.finalize(Vec::new(), Vec::new(), true).await;

    let mut sender = rig.client.payments(&[address(1)], 0).await.unwrap();
    let mut both = rig.client.payments(&[address(1), address(9), address(9)], 1).await.unwrap();
    rig.finalize(vec![rig.pay(1, 5, 1)], Vec::new(), true).await;
    for (height, counts) in [(1, [1, 3]), (2, [0, 0]), (3, [1, 1])] {
        for (stream, count) in [&mut sender, &mut both].into_iter().zip(counts) {
            let block = stream.next().await.unwrap().unwrap();
            assert_eq!((block.height, block.transfers.len()), (height, count));
        }
    }

    let path = format!("/v1/payments?addresses={}&from_height=1", address(1));
    let mut resumed = rig.request("GET", &path).header("last-event-id", 2).send().await.unwrap();
    let mut text = String::new();
    while !text.contains("data") {
        text += str::from_utf8(&resumed.chunk().await.unwrap().unwrap()).unwrap();
    }
    assert!(text.starts_with(":\n\nid: 3\ndata: {\"height\":3,"), "{text}");
}

#[tokio::test]
async fn a_stream_ends_at_a_block_that_the_node_lacks() {
    let mut rig = Rig::running();
    rig.finalize(Vec::new(), Vec::new(), true).await;
    let mut stream = rig.client.payments(&[address(9)], 1).await.unwrap();
    // Nobody is given block 2, so it cannot be fetched either.
    rig.committee.step();
    rig.finalize(Vec::new(), Vec::new(), true).await;
    assert_eq!(stream.next().await.unwrap().unwrap().height, 1);
    assert_eq!(stream.next().await.unwrap_err().code(), Some(ErrorCode::NotYetAvailable));
    assert_eq!(stream.next().await.unwrap(), None);
}

#[tokio::test]
async fn blocks_are_searched_on_the_thread_for_that_and_nothing_else_waits_for_it() {
    let pool = Pool::start("searching", Urgency::Background, NonZero::<usize>::MIN).unwrap();
    let (release, released) = mpsc::channel::<()>();
    pool.handle().spawn(async move { released.recv() });
    let mut rig = Rig::starting_on(Limits::default(), &Handle::current(), pool.handle()).attached();
    let mut stream = retry(PATIENCE, || rig.client.payments(&[Address([7; 32])], 1)).await.unwrap();
    rig.finalize(Vec::new(), Vec::new(), true).await;
    rig.client.block(1).await.unwrap();
    assert!(timeout(Duration::from_millis(500), stream.next()).await.is_err());
    drop(release);
    assert_eq!(stream.next().await.unwrap().unwrap().height, 1);
}

#[tokio::test]
async fn a_stream_that_is_asked_for_wrongly_does_not_open() {
    let (rig, good) = (Rig::running(), address(1).to_string());
    let get = |query: String| rig.request("GET", &format!("/v1/payments?{query}"));
    let requests = [
        get(format!("addresses={good}")),
        get("from_height=1".into()),
        get("addresses=&from_height=1".into()),
        get(format!("addresses={good},{}&from_height=1", &good[..61])),
        get(format!("addresses={}&from_height=1", [&*good; MAX_WATCHED + 1].join(","))),
        get(format!("addresses={good}&from_height=1")).header("last-event-id", "x"),
        rig.request("POST", &format!("/v1/payments?addresses={good}")).json(&StreamQuery {
            addresses: None,
            from_height: 1,
            to_height: None,
        }),
    ];
    for request in requests {
        assert_eq!(refusal(request).await, ErrorCode::Malformed);
    }
}

#[tokio::test]
async fn a_watch_resumes_from_its_own_checkpoint_or_from_a_newer_one() {
    let mut rig = Rig::running();
    for height in 1..=2 * EPOCH_BLOCKS {
        let add = rig.committee.change(Action::Add(candidate(4)));
        rig.finalize(Vec::new(), Vec::from_iter((height == 1).then_some(add)), true).await;
    }
    let genesis = rig.committee.genesis();
    let mut client = VerifyingClient::new(rig.client.clone(), genesis);
    client.follow_sets().await.unwrap();
    let from =
        |checkpoint| VerifyingClient::pinned(rig.client.clone(), genesis, &checkpoint).unwrap();
    let mut newer = from(client.trust().checkpoint());
    assert!(matches!(newer.block(2).await, Err(Error::BeforeCheckpoint(2))));
    assert_eq!(newer.watch([], 2).next().await.unwrap(), client.watch([], 2).next().await.unwrap());

    let mut watch = client.watch([], 1);
    for height in 1..=2 * EPOCH_BLOCKS {
        assert_eq!(watch.next().await.unwrap().height, height);
        watch = from(watch.checkpoint()).watch([], height + 1);
    }
    assert_eq!(watch.checkpoint(), client.trust().checkpoint());
}

#[tokio::test]
async fn a_posted_stream_takes_many_addresses_or_all_and_ends_at_its_last_height() {
    let mut rig = Rig::running();
    rig.finalize(vec![rig.pay(0, 5, 0), rig.pay(1, 5, 0)], Vec::new(), true).await;
    rig.finalize(Vec::new(), Vec::new(), true).await;
    let stranger =
        |number: usize| Address(std::array::from_fn(|at| (number >> (at % 4 * 8)) as u8));
    let many = |count| Some((1..count).map(stranger).chain([address(1)]).collect());
    for (addresses, places) in [(many(MAX_POSTED), vec![Some(1)]), (None, vec![Some(0), Some(1)])] {
        let query = StreamQuery { addresses, from_height: 1, to_height: Some(1) };
        let mut stream = rig.client.payments_of(&query).await.unwrap();
        let block = stream.next().await.unwrap().unwrap();
        assert_eq!(Vec::from_iter(block.transfers.iter().map(|it| it.place)), places);
        assert_eq!((block.transfers[0].fee, stream.next().await.unwrap()), (Some(0), None));
    }
    for (addresses, to_height, code) in [
        (many(MAX_POSTED + 1), None, ErrorCode::TooLarge),
        (Some(Vec::new()), None, ErrorCode::Malformed),
        (None, Some(1), ErrorCode::Malformed),
    ] {
        let query = StreamQuery { addresses, from_height: 2, to_height };
        assert_eq!(refusal(rig.request("POST", "/v1/payments").json(&query)).await, code);
    }
    let path = format!("/v1/payments?addresses={}&from_height=1&to_height=2", address(1));
    let ended = rig.request("GET", &path).header("last-event-id", 2).send().await.unwrap();
    assert_eq!(ended.status(), 204);
}

#[tokio::test]
async fn a_time_is_found_although_the_newest_five_blocks_are_backdated() {
    let rig = backdated(26..=30).await;
    for (time, height) in [(0, 1), (1001, 2), (10_000, 10), (20_000, 20)] {
        let answer = retry(PATIENCE, || rig.client.height_at(time, false)).await.unwrap();
        assert_eq!((answer.height, answer.exists), (height, height <= 30), "{time}");
    }
}

#[tokio::test]
async fn a_time_begins_where_the_chain_first_crosses_it() {
    // The bisection meets these, and ends above them.
    let rig = backdated(10..=15).await;
    let answer = retry(PATIENCE, || rig.client.height_at(3000, false)).await.unwrap();
    assert_eq!(answer.height, 3);
}

/// Thirty blocks a second apart, but for those `heights`.
async fn backdated(heights: std::ops::RangeInclusive<u64>) -> Rig {
    let mut rig = Rig::running();
    for height in 1..=30 {
        let block = rig.committee.propose(rig.state.0.lock().1.id().hash, Vec::new(), Vec::new());
        let timestamp = if heights.contains(&height) { 1 } else { 1000 * height };
        let tip = rig
            .committee
            .finalize(Block::seal(Header { timestamp, ..block.header().clone() }, Vec::new()));
        for (chain, _) in &rig.chains {
            chain.add(tip.block.clone(), Some(tip.certificate.clone())).await.unwrap();
        }
    }
    rig
}

#[tokio::test]
async fn a_time_is_found_although_a_leader_has_backdated_its_block() {
    let rig = backdated(16..=16).await;
    for (time, height) in
        [(0, 1), (1000, 1), (1001, 2), (10_000, 10), (25_500, 26), (30_000, 30), (u64::MAX, 31)]
    {
        let answer = retry(PATIENCE, || rig.client.height_at(time, false)).await.unwrap();
        assert_eq!((answer.height, answer.exists), (height, height <= 30), "{time}");
    }
}
