use commonware_consensus::marshal::coding::types::coding_config_for_participants;
use commonware_cryptography::Signer;
use commonware_parallel::Sequential;
use futures::FutureExt;
use kestrel_ledger::{MAX_TRANSFERS, MAX_VALIDATORS, Transfer, testing::node_key};

use super::*;

struct Mesh {
    peers: Vec<Backlog>,
    hung_up: Arc<Mutex<Vec<PublicKey>>>,
}

impl Mesh {
    fn of(members: usize) -> Self {
        let hung_up = Arc::<Mutex<Vec<_>>>::default();
        let noted = hung_up.clone();
        let backlogs = Backlogs::new(move |peer| noted.lock().push(peer.clone()));
        backlogs.members.store(members, Relaxed);
        let peers = (0..=members / 3).map(|it| backlogs.of(&node_key(it).mesh().public_key()));
        Self { peers: peers.collect(), hung_up }
    }

    fn honest(&self) -> &Backlog {
        &self.peers[0]
    }

    fn liars(&self) -> &[Backlog] {
        &self.peers[1..]
    }

    fn is_open(&self, peer: &Backlog) -> bool {
        !self.hung_up.lock().contains(&peer.0.peer)
    }
}

fn message(channel: u8, length: usize) -> IoBuf {
    let mut bytes = vec![0; length];
    bytes[1] = channel;
    bytes.into()
}

/// A peer that goes on after so many steps, and then neither reads nor writes.
struct Stalls(usize);

impl Stream for Stalls {
    async fn recv(&mut self, _: usize) -> Result<IoBufs, Error> {
        std::future::pending().await
    }

    fn peek(&self, _: usize) -> &[u8] {
        &[]
    }
}

impl Sink for Stalls {
    async fn send(&mut self, _: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let Some(left) = self.0.checked_sub(1) else { return std::future::pending().await };
        self.0 = left;
        tokio::task::yield_now().await;
        Ok(())
    }
}

fn half(peer: &Backlog, steps: usize) -> Staked<Stalls> {
    Staked(Stalls(steps), Arc::new(peer.clone().into()))
}

#[test]
fn a_third_of_the_validators_can_have_no_more_held_than_256_megabytes_and_take_no_honest_room() {
    for members in [300, 1000] {
        let (mesh, mut held) = (Mesh::of(members), Vec::new());
        mesh.peers.iter().for_each(Backlog::ask);
        for junk in [MAX_MESSAGE, 100_000].map(|length| message(3, length)) {
            for liar in mesh.liars() {
                held.extend(std::iter::from_fn(|| liar.receive(junk.clone().into())));
            }
        }
        let held = held.iter().map(IoBufs::len).sum::<usize>();
        assert!(held <= 256 << 20, "{held} bytes are held");
        let honest = [message(3, 500_000), message(BLOCKS, MAX_MESSAGE)];
        assert!(honest.map(|it| mesh.honest().receive(it.into())).iter().all(Option::is_some));
    }
}

#[test]
fn blocks_wait_in_one_pool_and_only_if_they_were_asked_for() {
    let (mesh, block) = (Mesh::of(300), message(BLOCKS, MAX_MESSAGE));
    let taken =
        || Vec::from_iter(mesh.liars().iter().flat_map(|it| it.receive(block.clone().into())));
    assert_eq!(taken().len(), 0);
    mesh.liars().iter().for_each(Backlog::ask);
    (0..2).for_each(|_| assert_eq!(taken().len(), 8));
}

#[test]
fn a_share_holds_a_piece_of_the_largest_slice_in_any_set() {
    use commonware_codec::EncodeSize;

    use crate::blocks::{
        pieces::{Load, Loads},
        slices::Slice,
    };
    let zero = kestrel_ledger::Address([0; 32]);
    let transfer: Transfer = kestrel_ledger::testing::account_key(0).transfer(
        &kestrel_ledger::ChainId([0; 32]),
        zero,
        1,
        0,
    );
    let slice = Slice::Transfers(vec![transfer; MAX_TRANSFERS], None);
    for members in [961, MAX_VALIDATORS] {
        let counts = coding_config_for_participants(members as u16);
        let Load::Shards(_, shards) = &Loads::of(&slice, counts, &Sequential).each[0] else {
            panic!("it travels whole");
        };
        assert!(shards.encode_size() + SHORT < SHARES / members, "{}", shards.encode_size());
    }
}

#[tokio::test(start_paused = true)]
async fn unfinished_blocks_of_a_third_make_way_for_the_one_that_was_asked_for_last() {
    let (mesh, mut reads) = (Mesh::of(1000), Vec::new());
    mesh.liars().iter().step_by(2).for_each(Backlog::ask);
    tokio::time::advance(BURST).await;
    mesh.honest().ask();
    for peer in &mesh.peers {
        let mut read = async move { half(peer, 0).recv(MAX_MESSAGE).await }.boxed();
        assert!((&mut read).now_or_never().is_none());
        reads.push(read);
    }
    assert!(mesh.is_open(mesh.honest()));
    assert_eq!(mesh.liars().iter().filter(|it| mesh.is_open(it)).count(), 7);
}

#[tokio::test(start_paused = true)]
async fn blocks_that_a_third_does_not_read_make_way_for_one_that_is_being_read() {
    let (mesh, block, mut held) = (Mesh::of(1000), message(BLOCKS, MAX_MESSAGE), Vec::new());
    let mut honest = half(mesh.honest(), usize::MAX);
    let mut reading = honest.send(block.clone()).boxed();
    for (index, liar) in mesh.liars().iter().enumerate() {
        let (reply, first) = (liar.reply(block.clone().into()), block.clone());
        let mut write = async move { half(liar, 0).send(first).await }.boxed();
        assert!(reply.is_some() && (&mut write).now_or_never().is_none());
        held.push((reply, write));
        tokio::time::advance(Duration::from_millis(10)).await;
        assert!(index % 5 != 0 || (&mut reading).now_or_never().is_none());
    }
    assert!(mesh.is_open(mesh.honest()));
    let held = 2 * MAX_MESSAGE * mesh.liars().iter().filter(|it| mesh.is_open(it)).count();
    assert!(held <= 256 << 20, "{held} bytes are held");
}

#[test]
fn a_peer_has_its_share_whatever_others_do_and_however_often_it_connects() {
    let backlogs = Backlogs::new(|_| {});
    backlogs.members.store(SHARES / 10_000, Relaxed);
    let send = |peer: usize, length| {
        backlogs.of(&node_key(peer).mesh().public_key()).receive(message(3, length).into())
    };
    let sliver = send(0, 6000).unwrap().coalesce().slice(..1);
    assert!(send(1, 6000).is_some() && send(0, SHORT).is_some());
    assert!(send(0, 6000).is_none(), "a sliver keeps the whole message alive");
    drop(sliver);
    assert!(send(0, 6000).is_some());
}
