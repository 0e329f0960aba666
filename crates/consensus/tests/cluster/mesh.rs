//! The connections between validators, and what one of them may send.

use std::{
    sync::atomic::Ordering::SeqCst,
    time::{Duration, Instant},
};

use commonware_codec::Encode;
use commonware_cryptography::{ChaCha20Poly1305, Signer, ed25519::PublicKey};
use commonware_runtime::{Clock, Network as _, Runner as _, Supervisor, tokio::Runner};
use commonware_stream::{
    Sender, Upgrader,
    cups::{self, Cups},
    sake::{self, Sake},
};
use kestrel_ledger::testing::node_key;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{
    network::{BLOCK_TIME, Network},
    record::Log,
};

#[tokio::test]
async fn a_validator_that_cannot_be_dialed_connects_to_all_who_start_later() {
    let mut network = Network::new(4, 1, 100);
    let highest = (0..4).max_by_key(|&node| node_key(node).mesh_key().0).expect("four keys");
    network.make_twin(4, highest);
    network.start([4]);
    // Long enough for the attempts that every node makes at its start.
    sleep(Duration::from_secs(4)).await;
    network.start((0..4).filter(|&node| node != highest));
    network.until("all three links", |_| network.handle(4).connected() == 3).await;
    network.all_vote([4]).await;
}

fn second_node() -> impl Upgrader<PublicKey = PublicKey> {
    let skew = Duration::from_mins(1);
    let signer = node_key(1).mesh().clone();
    let sake =
        Sake { signer, synchrony_bound: skew, max_handshake_age: skew, version: sake::Version::V1 };
    Cups::<_, ChaCha20Poly1305>::new(sake, cups::Version::V1)
}

#[tokio::test]
async fn a_validator_whose_port_drops_calls_is_not_refused_while_it_is_being_dialed() {
    let mut network = Network::new(4, 0, 100);
    // A port whose queue is full drops every further attempt, as a firewall would.
    let port = TcpSocket::new_v4().unwrap();
    port.bind(network.address(1)).unwrap();
    let _full = (port.listen(0).unwrap(), TcpStream::connect(network.address(1)).await);
    let namespace = [&network.genesis().mesh_namespace()[..], b"_STREAM"].concat();
    let address = network.address(0);
    network.start([0]);
    let call = move || {
        Runner::default().start(|context| async move {
            let mut outcomes = Vec::new();
            while outcomes.len() < 24 {
                context.sleep(Duration::from_millis(700)).await;
                let Ok((sink, stream)) = context.dial(address).await else { continue };
                let (clock, peer) = (context.child("handshake"), node_key(0).mesh().public_key());
                let dialing = second_node().dial(clock, &namespace, 1024, peer, stream, sink);
                outcomes.push(dialing.await.is_ok());
            }
            outcomes.into_iter().filter(|is_accepted| !is_accepted).count()
        })
    };
    let refused = spawn_blocking(call).await.unwrap();
    // A call can still fall between the transport's decision to dial and the dial.
    assert!(refused <= 3, "{refused} of 24 calls were refused");
}

#[tokio::test]
async fn a_validator_that_floods_is_read_no_faster_for_connecting_again() {
    const LENGTH: usize = 50;
    let mut network = Network::new(4, 0, 100);
    let (began, address) = (Instant::now(), network.address(0));
    let namespace = [&network.genesis().mesh_namespace()[..], b"_STREAM"].concat();
    network.start([0]);
    let upgrader = second_node();
    // Data on the channel of votes, for a later epoch.
    let vote = (0u8, 0u8, vec![9u8; LENGTH]).encode();

    let flood = move || {
        Runner::default().start(|context| async move {
            let mut floods = 0;
            while floods < 20 {
                context.sleep(Duration::from_millis(100)).await;
                let Ok((sink, stream)) = context.dial(address).await else { continue };
                let (clock, peer) = (context.child("handshake"), node_key(0).mesh().public_key());
                let dialing = upgrader.clone().dial(clock, &namespace, 1024, peer, stream, sink);
                let Ok((mut sender, _unread)) = dialing.await else { continue };
                let _ = sender.send_many(vec![vote.clone(); 60]).await;
                context.sleep(Duration::from_millis(70)).await;
                floods += 1;
            }
        });
    };
    spawn_blocking(flood).await.expect("the flood ends");

    let read = network.handle(0).bytes_received() as usize / LENGTH;
    let blocks = (began.elapsed() + Duration::from_secs(2)).div_duration_f64(BLOCK_TIME);
    assert!(read > 0 && read as f64 <= 32.0 * blocks, "{read} messages in {blocks} block times");
}

#[tokio::test]
async fn a_validator_learns_the_ages_of_those_that_started_before_it() {
    let mut network = Network::new(7, 0, 3);
    network.block_time = crate::UNHURRIED;
    network.start(0..6);
    // After its first epoch a validator asks nobody, so it cannot tell its age in a question.
    network.blocks(7).await;
    network.start([6]);
    network.all_vote([6]).await;
    assert!(!network.handle(6).settling(), "it takes the others for old, and draws differently");
}

#[tokio::test]
async fn a_validator_does_not_lead_while_it_fills_and_does_once_it_is_complete() {
    let mut network = Network::new(7, 0, 1000);
    network.start(0..7);
    network.handle(6).set_filling(true);
    network.all_vote(0..7).await;
    let (from, key) = (network.height() + 1, node_key(6).mesh().public_key());
    let has_led = |log: &Log| {
        log.finals.range(from + 1..).any(|(_, (block, _))| block.header().context.leader == key)
    };
    network.blocks(15).await;
    assert!(network.handle(6).settling() && !has_led(&network.record.lock()));
    network.handle(6).set_filling(false);
    network.until("it leads", has_led).await;
}

#[tokio::test]
async fn in_a_small_set_a_validator_that_fills_leads_only_if_under_2f_others_are_complete() {
    let mut network = Network::new(4, 0, 1000);
    network.direct_up_to = 20;
    network.start(0..4);
    // A node repeats that about once a second.
    let tell = |filling: usize| {
        for node in 0..4 {
            network.handle(node).set_signing(true);
            network.handle(node).set_filling(node < filling);
        }
    };
    let key = node_key(0).mesh().public_key();
    let has_led = |log: &Log, from: u64| {
        log.finals.range(from..).any(|(_, (block, _))| block.header().context.leader == key)
    };
    let goes_on = async |filling, what, holds: &dyn Fn(&Log) -> bool| {
        let told = |log: &Log| {
            tell(filling);
            holds(log)
        };
        network.until(what, told).await;
    };
    goes_on(2, "a rest", &|log| log.height() > 0 && network.handle(0).settling()).await;
    let from = network.height() + 3;
    goes_on(2, "blocks", &|log| log.height() >= from + 10).await;
    assert!(!has_led(&network.record.lock(), from));
    goes_on(3, "its block, since it is needed", &|log| has_led(log, from)).await;

    goes_on(1, "another rest", &|_| network.handle(0).settling()).await;
    let from = network.height() + 3;
    goes_on(0, "its block, since it is complete", &|log| has_led(log, from)).await;
}

#[tokio::test]
async fn a_joiner_gets_an_open_block_although_every_reply_comes_after_its_timeout() {
    let mut network = crate::strand_a_block(1000, 3).await;
    network.kill([1, 3]).await;
    let delay_ms = network.delay_links().await;
    delay_ms.store(550, SeqCst);
    network.start([0, 1, 3]);
    let has_executed = |log: &Log| log.executed.iter().any(|(node, _)| *node == 0);
    network.until("the joiner to execute the open block", has_executed).await;
    delay_ms.store(0, SeqCst);
    network.all_vote([0]).await;
}

#[tokio::test]
async fn a_validator_that_hears_and_is_not_heard_stops_signing_before_its_twin_begins() {
    use std::sync::atomic::Ordering::SeqCst;

    let (mut network, first, second) = (Network::new(4, 1, 1000), 4, 3);
    network.delay_links().await;
    network.make_twin(first, second);
    network.start(0..3);
    network.until("their links", |_| (0..3).all(|it| network.handle(it).connected() == 2)).await;
    network.cut.selects.store(true, SeqCst);
    network.start([first]);
    network.until("its links", |_| network.handle(first).connected() == 3).await;
    network.all_vote([first]).await;

    network.cut.selects.store(false, SeqCst);
    network.cut.has_begun.store(true, SeqCst);
    network.start([second]);
    network.until("the second to take over", |_| network.handle(second).voting()).await;
    assert!(!network.handle(first).voting(), "both may sign");
}

/// A new greeting of validator 1 to validator 0, after its key.
fn greeting(network: &Network) -> Vec<u8> {
    use commonware_cryptography::handshake::sake::{Context, dial_start};

    let namespace = [&network.genesis().mesh_namespace()[..], b"_STREAM"].concat();
    let now = std::time::UNIX_EPOCH.elapsed().expect("a later time").as_millis() as u64;
    let (own, peer) = (node_key(1).mesh().clone(), node_key(0).mesh().public_key());
    let context = Context::new(&namespace, now, 0..0, own.clone(), peer, sake::Version::V1);
    (own.public_key().encode(), dial_start(rand::rng(), context).1.encode()).encode().into()
}

/// The connection, if validator 0 answers the greeting on it.
async fn greet(network: &Network, greeting: &[u8]) -> Option<TcpStream> {
    let mut stream = TcpStream::connect(network.address(0)).await.ok()?;
    stream.write_all(greeting).await.ok()?;
    stream.read_u8().await.ok().and(Some(stream))
}

#[tokio::test]
async fn a_copy_of_a_greeting_is_not_answered() {
    let mut network = Network::new(4, 0, 100);
    network.start([0]);
    for _ in 0..2 {
        let answered = async {
            loop {
                let greeting = greeting(&network);
                if greet(&network, &greeting).await.is_some() {
                    return greeting;
                }
                sleep(Duration::from_millis(50)).await;
            }
        };
        let copy = timeout(Duration::from_secs(90), answered).await.expect("a new one is answered");
        for _ in 0..10 {
            assert!(greet(&network, &copy).await.is_none(), "a copy was answered");
        }
    }
}
