//! Which places count as copies, and what a node says of them.

use super::{
    server::{Ranges, Server, bucket},
    *,
};

pub(super) fn problem(node: &Node, index: usize) -> String {
    node.chain.history_report().archives[index].problem.clone().unwrap_or_default()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_server_is_one_copy_by_any_name_or_port_and_two_servers_are_two() {
    let (mut long, [strict, open, one, other]) = (Long::new(), [(); 4].map(|()| Server::default()));
    strict.0.lock().has_a_key_for_each_bucket = true;
    let (port, first, second) = (strict.listen().await, open.listen().await, open.listen().await);
    let at = |port, name| bucket("127.0.0.1", port, name, name);
    let places = [
        vec![at(port, "a"), bucket("localhost", port, "b", "b")],
        vec![at(first, "a"), at(second, "b")],
        vec![at(first, "c"), at(second, "c")],
        vec![at(one.listen().await, "a"), at(other.listen().await, "b")],
    ];
    let mut indexes = 0..;
    let nodes = places.map(|it| long.start(indexes.next().unwrap(), Options::default(), it, 1));
    long.grow(FILE + 100, &nodes.each_ref()).await;
    eventually(async || files(&nodes[3]) == [1]).await;
    for node in &nodes[..3] {
        has_archived(node).await;
        eventually(async || problem(node, 0).contains("not independent")).await;
        is_stuck(node).await;
        assert_eq!(files(node), [0, 1]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_ignores_ranges_serves_clients_and_fills_a_new_archive() {
    let (mut long, server, dir) = (Long::new(), Server::default(), in_memory());
    server.0.lock().ranges = Ranges::Ignored;
    let node = long.start(0, Options::default(), vec![folder(dir.path()), server.place().await], 1);
    long.grow(FILE + 100, &[&node]).await;
    eventually(async || files(&node) == [1]).await;

    let (away, chain) = (in_memory(), long.world.genesis().chain_id().to_string());
    server.0.lock().is_full = true;
    fs::rename(dir.path().join(&chain), away.path().join(&chain)).unwrap();
    fs::write(dir.path().join(&chain), "in the way").unwrap();
    long.assert_serves(&node, 1..=50).await;
    fs::remove_file(dir.path().join(&chain)).unwrap();
    let copied = |height| fs::read(dir.path().join(long.object(height))).ok().map(Into::into);
    let is_copied = |height| copied(height) == server.get(&long.object(height));
    eventually(async || (0..FILE).step_by(16).all(is_copied)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_deleted_for_a_server_from_which_no_client_could_be_served() {
    let (mut long, server, dir) = (Long::new(), Server::default(), in_memory());
    server.0.lock().ranges = Ranges::Wrong;
    let node = long.start(0, Options::default(), vec![folder(dir.path()), server.place().await], 1);
    long.grow(FILE + 100, &[&node]).await;
    eventually(async || problem(&node, 1).contains("a part of one") || files(&node) == [1]).await;
    is_stuck(&node).await;
    assert_eq!(files(&node), [0, 1]);
    server.0.lock().ranges = Ranges::Honoured;
    eventually(async || files(&node) == [1] && problem(&node, 1).is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_the_server_quotes_is_not_shown() {
    let (mut long, server) = (Long::new(), Server::default());
    server.0.lock().has_a_key_for_each_bucket = true;
    let place = bucket("127.0.0.1", server.listen().await, "blocks", "theSecretInPlaceOfTheId");
    let node = long.start(0, Options::default(), vec![place], 1);
    long.grow(1, &[&node]).await;
    eventually(async || !problem(&node, 0).is_empty()).await;
    assert_eq!(problem(&node, 0), "its server answers 403 Forbidden InvalidAccessKeyId");
}

#[tokio::test(flavor = "multi_thread")]
async fn peers_get_old_blocks_from_archives_that_are_full() {
    let (mut long, servers) = (Long::new(), [(); 2].map(|()| Server::default()));
    let places = async || vec![servers[0].place().await, servers[1].place().await];
    let node = long.start(0, Options::default(), places().await, 1);
    long.grow(FILE + 100, &[&node]).await;
    eventually(async || files(&node) == [1]).await;
    servers.iter().for_each(|it| it.0.lock().is_full = true);
    long.grow(FILE + 150, &[&node]).await;
    let is_refused = async |node| eventually(async || problem(node, 0).contains("507")).await;
    is_refused(&node).await;
    let peer = long.start(FOLLOWER, via(&[&node]), Vec::new(), 0);
    eventually(async || missing(&peer) == Some(0) && peer.height() > 0).await;
    drop(peer);

    // A node that starts now cannot even mark them.
    let blank = long.start(FOLLOWER + 1, via(&[&node]), places().await, 1);
    is_refused(&blank).await;
    long.assert_serves(&blank, 1..=1).await;
    let peer = long.start(FOLLOWER + 2, via(&[&blank]), Vec::new(), 0);
    eventually(async || peer.chain.block(1).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_are_not_left_to_archives_that_never_answer_unless_the_bound_is_reached() {
    let (mut long, dir) = (Long::new(), in_memory());
    let away = || vec![folder(&dir.path().join("a")), folder(&dir.path().join("b"))];
    let peer = long.start(0, Options::default(), Vec::new(), 0);
    long.grow(200, &[&peer]).await;
    let full = long.start(FOLLOWER, via(&[&peer]), away(), 1);
    eventually(async || full.chain.block(150).await.is_ok()).await;
    let node = long.start(FOLLOWER + 1, via(&[&peer]), away(), u64::MAX);
    eventually(async || missing(&node) == Some(0) && node.chain.block(1).await.is_ok()).await;
    assert_eq!(full.chain.block(1).await, Err(Absent::NotYet));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keeper_at_the_address_of_a_server_is_no_second_place() {
    let (mut long, server) = (Long::new(), Server::default());
    let keeper = long.start(0, Options::default(), Vec::new(), 0);
    // On this machine, the same port is the same server at any of its addresses.
    let port = keeper.network.address().as_str().parse::<std::net::SocketAddr>().unwrap().port();
    let listener = tokio::net::TcpListener::bind(("127.0.0.2", port)).await.unwrap();
    let places = [bucket("127.0.0.2", server.serve(listener), "a", "a"), server.place().await];
    let mut indexes = 1..;
    let [beside, apart] = places.map(|place| {
        let node = long.start(indexes.next().unwrap(), Options::default(), vec![place], 1);
        node.chain.name_keepers(vec![keeper.network.address().clone()]);
        node
    });
    long.grow(FILE + 100, &[&beside, &apart, &keeper]).await;
    has_archived(&beside).await;
    asking(&apart, || (beside.chain.approach_gate(), files(&apart) == [1]).1).await;
    let asked = tokio::time::Instant::now();
    asking(&beside, || asked.elapsed() > Duration::from_secs(8)).await;
    assert!(beside.chain.history_report().is_stuck && files(&beside) == [0, 1]);
}
