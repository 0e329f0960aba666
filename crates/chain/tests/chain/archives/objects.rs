//! Objects that are partial, rotten or unreadable.

use bytes::Bytes;

use super::{places::problem, server::Server, *};

fn behind(node: &Node, index: usize) -> Option<u64> {
    node.chain.history_report().archives[index].missing_blocks
}

impl Long {
    /// The name of the object at `height` that has the heights of these `bits`.
    fn part(&self, height: u64, bits: &str) -> String {
        self.object(height).replace(".pack", &format!(".{bits}.pack"))
    }

    /// Two servers with all of 300 blocks that are due, and a node that has them too.
    async fn archived() -> (Self, [Server; 2], Node) {
        let (mut long, servers) = (Self::new(), [(); 2].map(|()| Server::default()));
        let node = long.start(0, Options::default(), Vec::new(), 0);
        let writer = long.start(1, Options::default(), both(&servers).await, u64::MAX);
        long.grow(300, &[&node, &writer]).await;
        has_archived(&writer).await;
        (long, servers, node)
    }
}

async fn both(servers: &[Server; 2]) -> Vec<Place> {
    vec![servers[0].place().await, servers[1].place().await]
}

/// As earlier builds wrote an `object` whose first blocks were declared lost.
fn without_the_first(count: usize, object: &[u8]) -> Bytes {
    let lengths = object[..4 * count].as_chunks().0.iter().map(|it| u32::from_be_bytes(*it));
    let records = &object[64 + lengths.sum::<u32>() as usize..];
    [&vec![0; 4 * count], &object[4 * count..64], records].concat().into()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_without_its_lost_blocks_has_another_name_and_is_completed_when_they_turn_up() {
    let (mut long, servers, complete) = Long::archived().await;
    let whole = servers[0].get(&long.object(96)).unwrap();
    // Only the first has the blocks from 107 on, and none any older one.
    servers[1].0.lock().objects.clear();
    let is_kept = |name: &str| !(0..=96).any(|it| name.ends_with(&long.object(it)));
    servers[0].0.lock().objects.retain(|name, _| is_kept(name));
    servers[0].set(&long.object(96), Some(without_the_first(11, &whole)));
    let short = Options { keep_blocks: Some(70), ..via(&[&complete]) };
    let node = long.start(FOLLOWER, short, both(&servers).await, u64::MAX);
    node.chain.declare_lost(1..=106);
    eventually(async || servers[1].get(&long.part(96, "f800")).is_some()).await;
    has_archived(&node).await;
    assert_eq!(servers[1].get(&long.object(96)), None);
    drop(node);

    let node = long.start(FOLLOWER + 1, via(&[&complete]), both(&servers).await, u64::MAX);
    eventually(async || servers.iter().all(|it| it.get(&long.object(96)) == Some(whole.clone())))
        .await;
    has_archived(&node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partial_object_of_an_earlier_build_does_not_pass_for_whole() {
    let (mut long, servers, complete) = Long::archived().await;
    let whole = servers[0].get(&long.object(96)).unwrap();
    for server in &servers {
        server.set(&long.object(96), Some(without_the_first(2, &whole)));
    }
    let node = long.start(FOLLOWER, via(&[&complete]), both(&servers).await, u64::MAX);
    eventually(async || behind(&node, 0).is_some()).await;
    let is_whole = |it: &Server| it.get(&long.object(96)) == Some(whole.clone());
    assert!(behind(&node, 0) == Some(300 - 95) || is_whole(&servers[0]));
    eventually(async || servers.iter().all(is_whole)).await;
    assert!(servers[0].get(&(long.object(96) + ".partial")).is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hole_in_a_new_archive_does_not_pass_for_the_usual_lag() {
    let (mut long, servers, complete) = Long::archived().await;
    // The last copy of block 63 is cut short, and the other archive is replaced.
    let object = servers[0].get(&long.object(48)).unwrap();
    servers[0].set(&long.object(48), Some(object.slice(..object.len() - 1)));
    servers[1].0.lock().objects.clear();
    let peer = long.start(2, Options { keep_blocks: Some(70), ..via(&[&complete]) }, Vec::new(), 0);
    eventually(async || missing(&peer) == Some(0) && peer.height() == 300).await;
    drop(complete);
    let node = long.start(FOLLOWER, via(&[&peer]), both(&servers).await, u64::MAX);
    let has = |height| height == 48 || servers[1].get(&long.object(height)).is_some();
    eventually(async || (0..256).step_by(16).all(has)).await;
    eventually(async || behind(&node, 1) == Some(300 - 62)).await;
    assert!(servers[1].get(&long.part(48, "7fff")).is_some(), "its neighbours are copied");

    servers[0].set(&long.object(48), Some(object));
    has_archived(&node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_cannot_be_read_is_written_again_and_holds_up_no_other() {
    let (mut long, server, dir) = (Long::new(), Server::default(), in_memory());
    server.set(&long.object(48), None);
    // This one cannot be written either.
    fs::create_dir_all(dir.path().join(long.object(FILE + 16))).unwrap();
    let node = long.start(0, Options::default(), vec![folder(dir.path()), server.place().await], 1);
    long.grow(3 * FILE + 100, &[&node]).await;
    eventually(async || files(&node) == [1, 3]).await;
    assert!(server.get(&long.object(48)).is_some());
    eventually(async || problem(&node, 0).contains(&long.object(FILE + 16))).await;
    assert_eq!(problem(&node, 1), "");

    // So it is with one whose blocks the node has deleted, once a client has asked.
    server.set(&long.object(160), None);
    let sound = dir.path().join(long.object(160));
    fs::rename(&sound, dir.path().join("away")).unwrap();
    assert_eq!(node.chain.block_in_history(165).await, Err(Absent::NotYet));
    fs::rename(dir.path().join("away"), &sound).unwrap();
    eventually(async || server.get(&long.object(160)).is_some()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_newest_blocks_of_a_halted_chain_are_archived() {
    let (mut long, server) = (Long::new(), Server::default());
    let node = long.start(0, Options::default(), vec![server.place().await], 1);
    long.grow(20, &[&node]).await;
    eventually(async || behind(&node, 0) == Some(0)).await;
    assert!(server.get(&long.part(16, "001f")).is_some() && server.get(&long.object(16)).is_none());
    long.grow(70, &[&node]).await;
    eventually(async || server.get(&long.object(16)).is_some()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn headers_that_no_node_has_are_read_from_the_archives() {
    let (mut long, servers) = (Long::new(), [(); 2].map(|()| Server::default()));
    let node = long.start(0, Options::default(), both(&servers).await, 1);
    long.grow(FILE + 100, &[&node]).await;
    eventually(async || files(&node) == [1]).await;
    node.chain.flush().await.unwrap();
    let dir = node.stop();
    fs::remove_file(dir.path().join("0000000000.headers-v1")).unwrap();
    // Neither archive alone has them all.
    servers[0].set(&long.object(512), None);
    servers[1].set(&long.object(32), Some(vec![7; 3000].into()));
    let options = Options { dir: Some(dir), ..Options::default() };
    let node = long.start(FOLLOWER, options, both(&servers).await, 1);
    long.assert_serves(&node, 1..=50).await;
    eventually(async || missing(&node) == Some(0)).await;
}
