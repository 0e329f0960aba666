//! A stranger with no funds, who floods nodes with transfers that can never apply.

use std::{
    net::SocketAddr,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use commonware_codec::Encode;
use futures::future::join_all;
use kestrel_ledger::{AccountKey, Address, ChainId, Change, Population, Transfer};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::Mutex,
    time::{Instant, sleep, sleep_until},
};

use super::{connect, own_address, state_port};
use crate::scenario::{Junk, JunkKind, Port};

/// None of it ever applies, so it is signed once and sent again and again. This is more than a
/// leader holds.
const STOCK: usize = 64_000;
/// Just under the most that a node holds from one sender.
const QUEUE: usize = 16_000;
/// A greedy flood may be this far ahead of its rate, so that it can take all the room at once.
const HEAD_START: Duration = Duration::from_secs(3);

pub struct Flood {
    junk: Junk,
    chain: ChainId,
    stock: Vec<Transfer>,
    began: Instant,
    /// How many transfers have been sent.
    sent: AtomicUsize,
}

impl Flood {
    /// Signs the junk, which takes a second or two.
    pub fn new(junk: Junk, chain: ChainId, population: &Population) -> Self {
        let unfunded = |key: usize, nonce: usize| {
            let key = AccountKey::from_seed(&kestrel_trie::Key::of(&key.to_be_bytes()).0);
            key.transfer(&chain, Address([9; 32]), 1, nonce as u64)
        };
        let victims: Vec<_> =
            (0..population.spenders.min(1000)).map(|it| population.address(it)).collect();
        let make = |index| match junk.kind {
            JunkKind::FewKeys => unfunded(index / QUEUE, index % QUEUE),
            JunkKind::NewKeys => unfunded(index, 0),
            JunkKind::NeverDue => {
                let key = population.key((index / QUEUE) as u64).expect("a thousand can spend");
                key.transfer(&chain, Address([9; 32]), 1, (1 << 32) + index as u64)
            }
            JunkKind::Forged => Transfer {
                from: victims[index % victims.len()],
                nonce: (1 << 32) + index as u64,
                ..unfunded(index, 0)
            },
        };
        let stock = (0..STOCK).map(make).collect();
        Self { junk, chain, stock, began: Instant::now(), sent: AtomicUsize::new(0) }
    }

    /// Keeps one connection from each address to each target sending, for ever.
    pub async fn run(&self, targets: &[SocketAddr]) {
        let link = async |to: SocketAddr, index: u32, turn: &Mutex<usize>| {
            loop {
                let _ = match (connect(own_address(index), to).await, self.junk.port) {
                    (Ok(stream), Port::State) => self.forward(stream, index, turn).await,
                    (Ok(stream), Port::Api) => self.post(stream).await,
                    (Err(error), _) => Err(error),
                };
                sleep(Duration::from_millis(200)).await;
            }
        };
        let flood = async |to: &SocketAddr| {
            let turn = Mutex::new(0);
            join_all((0..self.junk.addresses).map(|index| link(*to, index, &turn))).await;
        };
        join_all(targets.iter().map(flood)).await;
    }

    pub fn sent_mb(&self) -> f64 {
        (self.sent.load(Relaxed) * Transfer::SIZE) as f64 / 1e6
    }

    /// Calls as a forwarding peer would, for a turn that is never over. `turn` holds how much of
    /// the stock this node has taken from a greedy flood.
    async fn forward(&self, stream: TcpStream, index: u32, turn: &Mutex<usize>) -> Result<()> {
        // The most that lies can win: one address claims all, and the others keep equal shares.
        let backlog = if index == 0 { u32::MAX } else { 0 };
        let (sender, connection) = h2::client::handshake(stream).await?;
        let offer = async |batch: Vec<Transfer>| -> Result<usize> {
            let head = state_port::request(&self.chain, "mempool").body(())?;
            let (reply, mut out) = sender.clone().ready().await?.send_request(head, false)?;
            out.send_data(
                (u64::MAX, u64::MAX, backlog, Vec::<Change>::new(), batch).encode(),
                true,
            )?;
            let mut reply = reply.await?.into_body();
            let receipt = reply.data().await.context("no receipt")??;
            reply.flow_control().release_capacity(receipt.len())?;
            let taken = receipt.get(1..3).context("no receipt")?;
            Ok(u16::from_be_bytes(taken.try_into()?).into())
        };
        let calls = async {
            loop {
                if !self.junk.greedy {
                    offer(self.next(None, self.junk.batch).await).await?;
                    continue;
                }
                let (mut cursor, mut size) = (turn.lock().await, 4);
                let end = *cursor + QUEUE;
                while *cursor < end {
                    let taken = offer(self.next(Some(*cursor), size).await).await?;
                    *cursor += taken;
                    if taken < size {
                        break;
                    }
                    size = self.junk.batch.min(8 * size);
                }
                drop(cursor);
                sleep(Duration::from_millis(40)).await;
            }
        };
        tokio::select! {
            ended = connection => Ok(ended?),
            ended = calls => ended,
        }
    }

    /// Submits as a client would, and ignores the answers.
    async fn post(&self, mut stream: TcpStream) -> Result<()> {
        let mut reply = vec![0; 1 << 20];
        loop {
            let body: Vec<Bytes> =
                self.next(None, self.junk.batch).await.iter().map(Encode::encode).collect();
            let head = format!(
                "POST /v1/transfers HTTP/1.1\r\nhost: kestrel\r\n\
                 content-type: application/octet-stream\r\ncontent-length: {}\r\n\r\n",
                body.len() * Transfer::SIZE
            );
            stream.write_all(&[head.as_bytes(), &body.concat()].concat()).await?;
            ensure!(stream.read(&mut reply).await? > 0, "the node hung up");
        }
    }

    /// A batch from a place in the stock, or the next one, once the flood's rate allows it.
    async fn next(&self, from: Option<usize>, size: usize) -> Vec<Transfer> {
        let due = self.began + Duration::from_secs_f64(self.sent_mb() / self.junk.mb_per_s);
        let first = from.unwrap_or(self.sent.fetch_add(size, Relaxed));
        sleep_until(if self.junk.greedy { due - HEAD_START } else { due }).await;
        (first..first + size).map(|at| self.stock[at % STOCK]).collect()
    }
}
