//! A chain with one account, whose node makes a block whenever one is asked for. It lets a test run
//! hundreds of payments, and choose the moment of each fault.

use std::{fs, os::unix::fs::PermissionsExt, sync::Arc};

use kestrel_client::{AccountAnswer, ApiError, ErrorCode, Headers, Status};
use kestrel_ledger::{
    Account, AccountKey, Address, Block, FinalProof, Header, Poll, ProvenBlock, Tip, Transfer,
    Unit, Wire, salt_with_every_account,
    testing::{Committee, attestation},
    units_signed, unix_ms,
};
use kestrel_node::home::Secret;
use kestrel_trie::{Hash, Leaf};
use parking_lot::{Mutex, MutexGuard};
use serde_json::{Value, json};

use crate::{proxy::Proxy, shell::Shell};

pub const FUNDS: u64 = 1_000_000;

pub struct Chain {
    /// Each block from height 1, with the account and the chain as of then.
    blocks: Vec<(Tip, Account, Committee)>,
    founded: Committee,
    sender: Address,
    /// The account at height 0.
    first: Account,
    /// Whether another chain continues it, so that it makes no block and answers no poll.
    has_ended: bool,
    /// The records of each unit.
    pending: Vec<Vec<Transfer>>,
    /// The most transfers in a block.
    pub limit: usize,
    /// No block up to this height has room for the account's transfers.
    pub full_until: u64,
    /// The node has dropped the blocks below this height.
    pub oldest: u64,
    /// Whether its answers about the account are [fresh](Self::fresh_answer).
    pub shows_the_time: bool,
    /// The node refuses each path of which this says so.
    pub refuses: Box<dyn FnMut(&str) -> bool + Send>,
}

impl Chain {
    fn new(founded: Committee, sender: Address, first: Account) -> Self {
        let mut chain = Self {
            blocks: Vec::new(),
            founded,
            sender,
            first,
            has_ended: false,
            pending: Vec::new(),
            limit: usize::MAX,
            full_until: 0,
            oldest: 0,
            shows_the_time: false,
            refuses: Box::new(|_| false),
        };
        chain.step();
        chain
    }

    /// The transfers of each block, from height 1.
    pub fn transfers(&self) -> Vec<Vec<Transfer>> {
        self.blocks.iter().map(|it| it.0.block.records().to_vec()).collect()
    }

    pub fn height(&self) -> u64 {
        self.blocks.len() as u64
    }

    /// The account as the next block finds it.
    pub fn sender(&self) -> Account {
        self.blocks.last().map_or(self.first, |it| it.1)
    }

    /// Makes a block of the pending transfers that apply.
    pub fn step(&mut self) {
        let first = || (self.first, self.founded.clone());
        let (mut account, mut chain) =
            self.blocks.last().map_or_else(first, |it| (it.1, it.2.clone()));
        let mut transfers = Vec::new();
        let apply = |unit: Unit<'_>, account: Account| {
            let cost = |it: &Transfer| Some(if it.to == it.from { 0 } else { it.amount });
            let paid =
                unit.payments().iter().try_fold(account, |account, it| account.debit(it, cost(it)));
            paid.ok().filter(|_| unit.is_in_time(self.height() + 1, 0))
        };
        while transfers.len() < self.limit
            && self.height() >= self.full_until
            && let Some((unit, after)) = self
                .pending
                .iter()
                .find_map(|it| Some((it, apply(Unit::cut(it).next()?.ok()?, account)?)))
        {
            account = after;
            transfers.extend(unit);
        }
        self.pending.retain(|it| it[0].nonce >= account.nonce);
        let tip = chain.extend(Hash::of_leaf(&self.leaf(account)), transfers, Vec::new());
        self.blocks.push((tip, account, chain));
    }

    /// Makes as many blocks as these transfers take.
    pub fn include(&mut self, transfers: &[Transfer]) {
        let chain = self.founded.genesis().chain_id();
        let units = Unit::cut(transfers).flatten().filter(|it| units_signed(chain, [*it]));
        self.pending.extend(units.map(|it| it.records().to_vec()));
        transfers.chunks(self.limit).for_each(|_| self.step());
    }

    pub fn deposit(&mut self, amount: u64) {
        self.blocks.last_mut().unwrap().1.balance += amount;
        self.step();
    }

    pub fn forget_pending(&mut self) {
        self.pending.clear();
    }

    /// As an earlier release could make a chain do.
    pub fn forget_above(&mut self, height: u64) {
        self.blocks.truncate(height as usize);
    }

    /// The amounts that `to` has had, once all that is pending has had its chance.
    pub fn paid_to(&mut self, to: Address) -> Vec<u64> {
        self.step();
        let transfers = self.blocks.iter().flat_map(|it| it.0.block.records());
        transfers.filter(|it| it.to == to).map(|it| it.amount).collect()
    }

    fn leaf(&self, account: Account) -> Leaf {
        Leaf { key: self.sender.key(), value: account.to_value() }
    }

    /// The answer about the account as if the newest block had been made just now. A client asks for a
    /// poll with any other, since the blocks are dated long ago.
    pub fn fresh_answer(&self) -> Value {
        let (Tip { block, set, .. }, _, mut chain) = self.blocks.last().unwrap().clone();
        let header = Header { timestamp: unix_ms(), ..block.header().clone() };
        let mut answer = self.account().unwrap();
        answer["proof"]["certificate"] = json!(chain.certify(&header, &set, 0..3));
        answer["proof"]["headers"] = json!([header]);
        answer
    }

    fn account(&self) -> Option<Value> {
        let (Tip { block, certificate, .. }, account, _) = self.blocks.last()?;
        let leaf = self.leaf(*account);
        let mut answer =
            json!(AccountAnswer::new(block.height(), Hash::of_leaf(&leaf), Some(*account)));
        let (key, value) = (hex::encode(leaf.key.0), leaf.value.as_bytes());
        let path = format!("40{key}{:02x}{}", value.len(), hex::encode(value));
        answer["proof"] =
            json!({"path": path, "headers": [block.header()], "certificate": certificate});
        Some(answer)
    }

    pub fn answer(&mut self, path: &str, body: &[u8]) -> Option<Vec<u8>> {
        let words = Vec::from_iter(path.split(['/', '?', '&']).skip(2));
        let value = |name| words.iter().find_map(|it| it.strip_prefix(name));
        let tip = |height: &str| Some(&self.blocks.get(height.parse::<usize>().ok()? - 1)?.0);
        let reply = match words[..] {
            _ if (self.refuses)(path) => return None,
            ["poll", _] | ["transfers" | "bundles"] if self.has_ended => return None,
            ["accounts", ..] if self.has_ended => {
                self.account().filter(|_| path.contains("stale=true"))?
            }
            ["transfers", id] => {
                let is_held = self.pending.iter().flatten().any(|it| it.id().to_string() == id);
                is_held.then(|| json!({"status": "pending"}))?
            }
            ["status"] => json!(Status::default()),
            ["accounts", ..] => {
                if value("min_height=")?.parse() == Ok(self.height() + 1) {
                    self.step();
                }
                if self.shows_the_time { self.fresh_answer() } else { self.account()? }
            }
            ["poll", _] => {
                let (chain, nonce) =
                    (self.founded.genesis().chain_id(), value("nonce=")?.parse().ok()?);
                let attest = |it| attestation(it, chain, nonce, self.height(), false);
                json!(Poll { levels: Vec::new(), attestations: (0..4).map(attest).collect() })
            }
            ["handovers", _] => json!({"handovers": []}),
            ["transfers" | "bundles"] => {
                let transfers =
                    body.chunks(Transfer::SIZE).map(|it| Transfer::from_bytes(it).unwrap());
                let transfers = Vec::from_iter(transfers);
                self.pending.extend(Unit::cut(&transfers).map(|it| it.unwrap().records().to_vec()));
                json!({"accepted": body.len() / Transfer::SIZE, "rejected": []})
            }
            ["headers", height, _] => {
                let page =
                    Headers::page(tip(height)?.block.height(), value("down_to=")?.parse().ok()?);
                let headers = page.rev().map(|it| Some(tip(&it.to_string())?.block.header()));
                json!({"headers": headers.collect::<Option<Vec<_>>>()?})
            }
            ["blocks", height, ..] if tip(height)?.block.height() < self.oldest => {
                json!(ApiError::new(ErrorCode::Gone, "it was dropped"))
            }
            ["blocks", height, ..] => {
                let Tip { block, certificate, .. } = tip(height)?;
                let (headers, certificate) = (vec![block.header().clone()], certificate.clone());
                let proof = FinalProof { headers, certificate };
                return Some(ProvenBlock { proof, block: Block::clone(block) }.to_bytes());
            }
            _ => return None,
        };
        Some(reply.to_string().into())
    }
}

/// Whose accounts a refounding leaves out.
pub enum Lost {
    Nothing,
    Others,
    Payer,
}

/// A shell with the account's key in `my.key`, whose commands ask that node.
pub struct Wallet {
    pub shell: Shell,
    pub key: AccountKey,
    pub founded: Committee,
    pub node: Proxy,
    chain: Arc<Mutex<Chain>>,
}

impl Wallet {
    pub fn new() -> Self {
        let mut shell = Shell::new();
        // The same each time, since files of earlier releases are signed with it.
        shell.write("my.key", "07".repeat(32));
        fs::set_permissions(shell.path("my.key"), fs::Permissions::from_mode(0o600)).unwrap();
        let key = Secret::read(&shell.path("my.key")).unwrap().account_key();
        let founded = Committee::new(4, 100_000, Hash::EMPTY);
        let first = Account { balance: FUNDS, nonce: 0 };
        let chain = Arc::new(Mutex::new(Chain::new(founded.clone(), key.address(), first)));
        let served = chain.clone();
        let node = Proxy::answering(move |path, body| served.lock().answer(path, body));
        shell.write("genesis.json", json!(founded.genesis()).to_string());
        shell.variables.push(("KESTREL_GENESIS", "genesis.json".into()));
        shell.variables.push(("KESTREL_API", node.url.clone()));
        Self { shell, key, founded, node, chain }
    }

    /// Has the commands take the chain for one of protocol 3. Its node takes bundles in any case.
    pub fn switch(&self) {
        let genesis = self.founded.genesis().clone().with_protocol(3.try_into().unwrap());
        self.shell.write("genesis.json", json!(genesis).to_string());
    }

    pub fn chain(&self) -> MutexGuard<'_, Chain> {
        self.chain.lock()
    }

    /// Goes on with a new chain, on the state at `height`. Returns a node with the old blocks up to there.
    /// The old genesis is in `old.json`.
    pub fn refound(&mut self, height: u64) -> Proxy {
        self.refound_with(height, Lost::Nothing)
    }

    /// The same if its founders have declared accounts lost.
    pub fn refound_with(&mut self, height: u64, lost: Lost) -> Proxy {
        let mut chain = self.chain.lock();
        chain.blocks.truncate(height as usize);
        let (tip, account, _) = chain.blocks.last().unwrap().clone();
        let (salt, account) = match lost {
            Lost::Nothing => (salt_with_every_account([1; 32]), account),
            Lost::Others => ([1; 32], account),
            Lost::Payer => ([1; 32], Account::default()),
        };
        self.founded =
            self.founded.clone().continuing_with(&self.founded, height, tip.block.digest(), salt);
        self.shell.write("old.json", self.shell.read("genesis.json"));
        self.shell.write("genesis.json", json!(self.founded.genesis()).to_string());
        let new = Chain::new(self.founded.clone(), chain.sender, account);
        let old = Chain { has_ended: true, ..std::mem::replace(&mut *chain, new) };
        let old = Arc::new(Mutex::new(old));
        Proxy::answering(move |path, body| old.lock().answer(path, body))
    }

    /// A second node of the chain. It answers truly unless `first` has a reply for the path and the body.
    pub fn another_node(
        &self,
        first: impl Fn(&str, &[u8]) -> Option<Vec<u8>> + Clone + Send + Sync + 'static,
    ) -> Proxy {
        let chain = self.chain.clone();
        Proxy::answering(move |path, body| {
            first(path, body).or_else(|| chain.lock().answer(path, body))
        })
    }

    /// Has the node refuse the paths that begin so, until the next call.
    pub fn refuse(&self, start: Option<&'static str>) {
        self.chain().refuses = Box::new(move |path| start.is_some_and(|it| path.starts_with(it)));
    }

    /// What a command that must fail prints, and what it says.
    #[track_caller]
    pub fn failure(&self, line: &str) -> (String, String) {
        self.exit(line, 1)
    }

    /// What a command says that must be refused as a second try.
    #[track_caller]
    pub fn refusal(&self, line: &str) -> String {
        self.exit(line, 4).1
    }

    /// What a command prints and says that must end with this `code`.
    #[track_caller]
    pub fn exit(&self, line: &str, code: i32) -> (String, String) {
        let output = self.shell.output(line);
        assert_eq!(output.status.code(), Some(code), "{output:?}");
        (String::from_utf8(output.stdout).unwrap(), String::from_utf8(output.stderr).unwrap())
    }
}

/// The file of the last payment that was sent with `--record record`.
pub fn last_entry(shell: &Shell, record: &str) -> Option<String> {
    let names = fs::read_dir(shell.path(&format!("{record}.payments"))).ok()?;
    let mut names = names.map(|it| it.unwrap().file_name().into_string().unwrap());
    let last =
        shell.json(&format!("{record}.payments/{}", names.find(|it| it.starts_with("last."))?));
    Some(format!("{record}.payments/{}", last["place"].as_str()?))
}

/// That payment, as a file of `--once` would hold it.
pub fn last_payment(shell: &Shell, record: &str) -> Value {
    shell.json(&last_entry(shell, record).unwrap())["payment"].take()
}
