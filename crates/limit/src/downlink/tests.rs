use futures::future::join_all;
use tokio::time::Instant;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const BLOCK: usize = 4_000_000;

async fn download(flow: &Flow, bytes_a_second: usize) {
    let _arriving = flow.arriving();
    for _ in 0..100 * BLOCK / bytes_a_second {
        sleep(SECOND / 100).await;
        flow.received(Instant::now().into_std(), bytes_a_second / 100);
    }
}

/// For each of these downloads side by side, when it was hedged, if it was.
async fn hedges(link: &Downlink, rates: &[usize]) -> Vec<Option<Duration>> {
    let began = Instant::now();
    let hedge = async |&rate| {
        let flow = link.flow();
        let late = async {
            flow.late(SECOND).await;
            (flow.own.lock().arriving > 0).then(|| began.elapsed())
        };
        tokio::join!(download(&flow, rate), late).1
    };
    join_all(rates.iter().map(hedge)).await
}

#[tokio::test(start_paused = true)]
async fn a_silent_peer_gets_its_patience_and_no_more_however_full_the_link_is() {
    let (link, began) = (Downlink::default(), Instant::now());
    let (silent, busy) = (link.flow(), link.flow());
    tokio::spawn(async move { download(&busy, 4_000_000).await });
    assert_eq!(silent.timeout(SECOND / 2, std::future::pending::<()>()).await, None);
    assert_eq!(began.elapsed(), SECOND / 2);
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_drips_alone_is_hedged_on_time_however_often_it_does() {
    let link = Downlink::default();
    for _ in 0..20 {
        assert_eq!(hedges(&link, &[1_000_000]).await, [Some(SECOND)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_link_excuses_its_fast_peer_and_not_one_that_drips_beside_it() {
    let hedges = hedges(&Downlink::default(), &[3_500_000, 500_000]).await;
    assert_eq!(hedges, [None, Some(SECOND)]);
}

#[tokio::test(start_paused = true)]
async fn peers_that_are_late_together_are_hedged_no_more_until_the_link_proves_faster() {
    let (link, thin) = (Downlink::default(), [1_000_000; 2]);
    assert_eq!(hedges(&link, &thin).await, [Some(SECOND); 2]);
    assert_eq!(hedges(&link, &thin).await, [None; 2]);
    download(&link.flow(), 100_000_000).await;
    assert_eq!(hedges(&link, &thin).await, [Some(SECOND); 2]);
}

#[tokio::test(start_paused = true)]
async fn a_lone_peer_on_one_megabit_gets_a_block_through_in_the_end() {
    let (flow, mut failures) = (Downlink::default().flow(), 0);
    while flow.timeout(SECOND, download(&flow, 125_000)).await.is_none() {
        failures += 1;
        assert!(failures <= 5);
    }
}

#[tokio::test(start_paused = true)]
async fn an_uneven_share_is_excused_only_while_most_pings_wait() {
    for (waiting, hedge) in [(4, Some(SECOND)), (8, None)] {
        let link = Downlink::default();
        let flows = [(); 12].map(|()| link.flow());
        flows.iter().for_each(|flow| flow.pinged(Instant::now().into_std(), SECOND / 20));
        for _ in 0..5 {
            sleep(SECOND).await;
            flows[..waiting].iter().for_each(|flow| flow.pinged(Instant::now().into_std(), SECOND));
        }
        flows[waiting..]
            .iter()
            .for_each(|flow| flow.pinged(Instant::now().into_std(), SECOND / 20));
        let slow = link.flow();
        let (_arriving, began) = (slow.arriving(), Instant::now());
        let fast = link.flow();
        let hedged = tokio::select! {
            () = download(&fast, 3_500_000) => None,
            () = slow.late(SECOND) => Some(began.elapsed()),
        };
        assert_eq!(hedged, hedge);
    }
}

/// A link on which all pings have just waited 125 ms, and one of its connections.
async fn after_slow_pings() -> (Downlink, Flow) {
    let link = Downlink::default();
    let flows = [(); 3].map(|()| link.flow());
    download(&flows[1], 2_000_000).await;
    for millis in [50, 175] {
        sleep(5 * SECOND).await;
        flows
            .iter()
            .for_each(|flow| flow.pinged(Instant::now().into_std(), SECOND / 1000 * millis));
    }
    (link, flows[0].clone())
}

#[tokio::test(start_paused = true)]
async fn on_a_jammed_link_a_reply_or_a_dial_may_be_as_much_later_as_the_queue_explains() {
    let (link, flow) = after_slow_pings().await;
    let (busy, began) = (link.flow(), Instant::now());
    tokio::spawn(async move { download(&busy, 1_000_000).await });
    flow.late(SECOND).await;
    assert_eq!(began.elapsed().as_millis(), 1800);
    assert_eq!(link.allow(Instant::now().into_std(), SECOND).as_millis(), 1800);
}

#[tokio::test(start_paused = true)]
async fn on_a_link_that_has_fallen_idle_slow_pings_excuse_a_reply_and_no_dial() {
    let ((link, flow), began) = (after_slow_pings().await, Instant::now());
    flow.late(SECOND).await;
    assert_eq!(began.elapsed().as_millis(), 1800);
    assert_eq!(link.allow(Instant::now().into_std(), SECOND), SECOND);
}
