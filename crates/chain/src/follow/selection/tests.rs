use super::*;

fn peer(name: &str) -> Peer {
    format!("{name}:1").parse().unwrap()
}

/// Two validators and three followers.
fn peers() -> Vec<PeerInfo> {
    let info = |name: &str| PeerInfo {
        peer: peer(name),
        rtt: None,
        connected: true,
        validator: name.starts_with('v'),
    };
    ["v1", "v2", "f1", "f2", "f3"].map(info).into()
}

fn offer(height: u64, slot: Slot) -> Offer {
    Offer { height, slot, recent: true }
}

/// The requests for blocks in the next plan.
fn pulls(selection: &mut Selection, current: bool, now: Instant) -> Vec<(Peer, Want)> {
    let mut requests = selection.plan(&peers(), current, now, |_| false);
    requests.retain(|(_, want)| *want != Want::Announcement);
    requests
}

#[test]
fn a_fed_node_makes_three_requests_a_block() {
    let now = Instant::now();
    let mut selection = Selection::new(Some(peer("f1")), now);
    let expected = [
        (peer("f1"), Want::Feed),
        (peer("v1"), Want::Announcement),
        (peer("f2"), Want::Announcement),
    ];
    assert_eq!(selection.plan(&peers(), true, now, |_| false), expected);
    selection.offered(peer("v1"), offer(2, Slot::Free), now);
    assert_eq!(selection.plan(&peers(), true, now + FEED_PATIENCE / 2, |_| false), []);
}

#[test]
fn a_late_feed_is_replaced_by_a_peer_with_a_free_slot() {
    let now = Instant::now();
    let mut selection = Selection::new(Some(peer("f1")), now);
    selection.plan(&peers(), true, now, |_| false);
    selection.offered(peer("v1"), offer(2, Slot::Full), now);
    selection.offered(peer("f2"), offer(2, Slot::Free), now);
    assert_eq!(pulls(&mut selection, true, now + FEED_PATIENCE), [(peer("f2"), Want::Feed)]);
}

#[test]
fn without_a_free_slot_the_block_comes_late_and_from_a_follower() {
    let now = Instant::now();
    let mut selection = Selection::new(None, now);
    assert_eq!(selection.plan(&peers(), true, now, |_| false).len(), 5);
    selection.offered(peer("v1"), offer(2, Slot::Full), now);
    selection.offered(peer("f3"), offer(2, Slot::Full), now + FEED_PATIENCE);
    assert_eq!(pulls(&mut selection, true, now + FEED_PATIENCE), []);
    assert_eq!(pulls(&mut selection, true, now + SLOT_PATIENCE), [(peer("f3"), Want::Blocks)]);
}

#[test]
fn a_starting_node_takes_the_first_recent_head_and_passes_over_an_old_one() {
    let now = Instant::now();
    let mut selection = Selection::new(None, now);
    selection.plan(&peers(), false, now, |_| false);
    selection.offered(peer("v1"), Offer { recent: false, ..offer(7, Slot::Free) }, now);
    assert_eq!(pulls(&mut selection, false, now), []);
    selection.offered(peer("v2"), offer(900, Slot::Full), now);
    assert_eq!(pulls(&mut selection, false, now), [(peer("v2"), Want::Blocks)]);
}

#[test]
fn a_stalled_pull_is_hedged() {
    let now = Instant::now();
    let mut selection = Selection::new(None, now);
    selection.offered(peer("v1"), offer(9, Slot::Free), now);
    assert_eq!(pulls(&mut selection, false, now), [(peer("v1"), Want::Blocks)]);
    selection.offered(peer("v2"), offer(9, Slot::Free), now);
    assert_eq!(pulls(&mut selection, false, now + HEDGE / 2), []);
    assert_eq!(pulls(&mut selection, false, now + HEDGE), [(peer("v2"), Want::Blocks)]);
}

#[test]
fn a_block_that_comes_as_fast_as_the_link_allows_is_not_asked_for_again() {
    let now = Instant::now();
    let mut selection = Selection::new(Some(peer("f1")), now);
    pulls(&mut selection, true, now);
    selection.offered(peer("f2"), offer(2, Slot::Free), now);
    let requests = selection.plan(&peers(), true, now + 100 * HEDGE, |it| *it == peer("f1"));
    assert!(requests.iter().all(|(_, want)| *want == Want::Announcement));
    assert_eq!(pulls(&mut selection, true, now + 100 * HEDGE), [(peer("f2"), Want::Feed)]);
}
