//! Asks the nodes, listens to their events, and writes all of it in the record.

use std::time::Duration;

use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;

use crate::{
    http,
    judge::holds_header,
    population::SPENDERS,
    record::{Answer, Block, Final, Seen, Vote},
    scheduler::{any_below, any_micros, happens, now, sleep, timeout, unless},
    world::{Node, World},
};

const PATIENCE: Duration = Duration::from_secs(2);
pub const RETRY_AFTER: Duration = Duration::from_millis(500);

/// What a run needs of a node's status.
#[derive(Debug, Deserialize)]
pub struct Status {
    pub height: Option<u64>,
    pub role: String,
    pub ready: bool,
    pub complete: bool,
    pub opening: bool,
    pub fill: f64,
    /// Missing in builds that do not know it.
    pub durable: Option<bool>,
    pub history_blocks_left: Option<u64>,
}

/// A client of one node.
#[derive(Clone, Copy)]
pub struct Client<'a> {
    pub world: &'a World,
    pub node: &'a Node,
}

impl Client<'_> {
    /// The reply's status and body, if they came in time.
    pub async fn call(self, line: &str, body: &[u8]) -> Option<(u16, Value)> {
        let call = async {
            let response = http::request(&self.world.observer, self.node.api(), line, body).await?;
            Some((response.status, response.json().await?))
        };
        timeout(PATIENCE, call).await?
    }

    pub async fn status(self) -> Option<Status> {
        let (asked, reply) = (now(), self.get("/v1/status").await?);
        let status: Status = parse(&reply);
        if let Some(height) = status.height {
            let mut record = self.world.record.borrow_mut();
            record.finals.push(self.seen(now(), parse(&reply)));
            record.ready_heights.extend(status.ready.then(|| self.seen(asked, height)));
        }
        Some(status)
    }

    /// Asks for a busy, an idle or an absent account. Returns whether the node answered.
    pub async fn query(self, may_be_stale: bool) -> bool {
        let among = if happens(0.3) { SPENDERS } else { self.world.plan.accounts * 9 / 8 };
        let (asked, address) = (now(), self.world.population.address(any_below(among)));
        let path = format!("/v1/accounts/{}?stale={may_be_stale}", hex::encode(address.0));
        let Some(reply) = self.get(&path).await else { return false };
        let (mut record, claim @ Final { height, .. }) =
            (self.world.record.borrow_mut(), parse(&reply));
        record.finals.push(self.seen(now(), claim));
        record.answers.push(self.seen(now(), Answer { height, address, account: parse(&reply) }));
        record.current_heights.extend((!may_be_stale).then(|| self.seen(asked, height)));
        true
    }

    pub async fn block(self, height: u64) -> Option<Block> {
        let block: Block = parse(&self.get(&format!("/v1/blocks/{height}")).await?);
        let mut record = self.world.record.borrow_mut();
        if *record.blocks.entry(height).or_insert_with(|| block.clone()) != block {
            record.breach(
                "one-chain",
                format!("node {} has another block {height}", self.node.index),
            );
        }
        Some(block)
    }

    pub async fn keep_asking(self) {
        loop {
            sleep(any_micros(0..1_000_000)).await;
            match any_below(4) {
                0 => drop(self.status().await),
                other => drop(self.query(other == 1).await),
            }
        }
    }

    /// Follows the events of each of the node's processes, from just after its start.
    pub async fn keep_listening(self) {
        const LAST_WORDS: Duration = Duration::from_micros(200);
        loop {
            let process = self.node.running().await;
            let silence = async { (process.ended().await, sleep(LAST_WORDS).await) };
            unless(silence, self.listen()).await;
            sleep(Duration::from_millis(10)).await;
        }
    }

    async fn listen(self) -> Option<()> {
        let mut stream =
            http::request(&self.world.observer, self.node.api(), "GET /v1/events", &[]).await?;
        loop {
            let line = stream.up_to("\n").await?;
            let Some(event) = line.strip_prefix("data:") else { continue };
            let event: Value = serde_json::from_str(event).expect("an event is JSON");
            match event["type"].as_str() {
                Some("final") => {
                    self.world.record.borrow_mut().finals.push(self.seen(now(), parse(&event)))
                }
                Some("vote") => self.note_vote(parse(&event)),
                Some("abstain") => self.node.machine.log(event),
                _ => {}
            }
        }
    }

    /// Looks on the node's disk for the block, unless a fault may have taken it from there.
    fn note_vote(self, vote: Vote) {
        let (Node { index, machine, .. }, mut record) = (self.node, self.world.record.borrow_mut());
        machine.log(format_args!("{vote:?}"));
        let seen = self.seen(now(), vote);
        record.votes.push(seen);
        let Some((height, root)) = vote.height.zip(vote.state_root) else { return };
        let disk = machine.disk.borrow();
        let is_synced = |root| disk.synced_files().any(|file| holds_header(file, height, root));
        // While a vote waits for its own sync, a sibling may become final and replace its block.
        let was_replaced = || {
            let sibling = record.finals.iter().find(|it| it.what.height == height);
            sibling.is_some_and(|it| is_synced(it.what.state_root))
                && disk.deleted_files().any(|file| holds_header(file, height, root))
        };
        if !record.has_damage(*index) && !is_synced(root) && !was_replaced() {
            record.breach("synced-first", format!("no synced file has the block of {seen:?}"));
        }
    }

    async fn get(self, path: &str) -> Option<Value> {
        let (status, reply) = self.call(&format!("GET {path}"), &[]).await?;
        if status != 200 && (status != 503 || reply["code"] != "not_yet_available") {
            let evidence =
                format!("node {} answered {path} with {status}: {reply}", self.node.index);
            self.world.record.borrow_mut().breach("refusal", evidence);
        }
        (status == 200).then_some(reply)
    }

    fn seen<T>(self, time: Duration, what: T) -> Seen<T> {
        Seen { node: self.node.index, time, what }
    }
}

pub fn parse<T: DeserializeOwned>(reply: &Value) -> T {
    T::deserialize(reply).unwrap_or_else(|error| panic!("{error} in {reply}"))
}
