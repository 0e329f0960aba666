//! Backups at random moments, under load, faults and changes of the set. Then every node loses its state.
//!
//! `KESTREL_SEEDS=100..130` runs other seeds. A seed fixes what is done, but not how the processes interleave.

use std::{
    collections::BTreeSet,
    fs,
    sync::mpsc::{self, Receiver, RecvTimeoutError},
    thread::{self, sleep},
    time::Duration,
};

use kestrel_chain::BlockFolder;
use kestrel_client::{AccountsQuery, Client};
use kestrel_ledger::{AccountKey, Genesis, Population};
use kestrel_node::home::{read_config, read_json};
use kestrel_store::Backup;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rustix::process::Signal;

use super::{await_height, await_history, balance, block, height, height_of, home, pay_a_friend};
use crate::shell::{Running, Shell, eventually};

/// The last is a validator only now and then.
const NODES: u16 = 5;
const ACCOUNT_FEE: u64 = 100;
const GOVERNORS: &str = "--home net/node0 --key net/governance/0.key --key net/governance/1.key";

#[test]
fn a_backup_brings_back_the_root_and_every_block_after_a_drawn_disaster() {
    let seeds = std::env::var("KESTREL_SEEDS").unwrap_or("0..1".into());
    let (first, end) = seeds.split_once("..").expect("KESTREL_SEEDS is a range, such as 17..18");
    (first.parse().unwrap()..end.parse().unwrap()).for_each(run);
}

fn run(seed: u64) {
    // The longer ones reach the time in which a store renews its pieces one by one.
    let (shell, blocks) = (Shell::new(), 30 + 25 * (seed % 4));
    eprintln!("seed {seed}: {blocks} blocks");
    shell.ok(&format!(
        "testnet net --validators 4 --followers 1 --accounts 2000000 --spenders 100 --seed {seed} \
         --epoch-blocks 4 --transfer-fee 1 --account-fee {ACCOUNT_FEE} --base-port {}",
        shell.base_port
    ));
    shell.write("fifth.json", shell.ok("validator candidate --home net/node4"));
    let rng = StdRng::seed_from_u64(seed);
    let mut world =
        World { nodes: start_all(&shell), shell: &shell, rng, backup: None, has_five: false };
    let friend = thread::scope(|scope| {
        let ((_paying, stopped), shell) = (mpsc::channel(), &shell);
        scope.spawn(move || pay(shell, seed, &stopped));
        while height(shell) < blocks {
            let before = height_of(shell, "kept");
            world.step();
            eventually(|| height_of(shell, "kept") >= before);
        }
        let (friend, paid) = (pay_a_friend(shell, "friend"), height(shell));
        if world.backup.is_none() {
            world.follow();
        }
        eventually(|| height_of(shell, "kept") >= Some(paid));
        world.kill_the_backup();
        friend
    });
    world.lose_all_and_restore();
    let new = pay_a_friend(&shell, "new");
    assert_eq!([friend, new].map(|it| balance(&shell, 0, &it)), ["777"; 2]);
}

fn start_all(shell: &Shell) -> Vec<Running> {
    let nodes = Vec::from_iter((0..NODES).map(|node| shell.start_node(&home(node), "")));
    (0..NODES).for_each(|node| shell.await_status(&home(node), |it| it["ready"] == true));
    nodes
}

/// A wiped validator counts as faulty until it has voted again.
fn await_recovery(shell: &Shell, node: u16) {
    let blank = shell.path(&home(node)).join("data/consensus/marks/626c616e6b");
    shell.await_status(&home(node), |it| {
        let has_voted = it["voting"] == true && !blank.exists();
        it["durable"] == true && (has_voted || it["role"] == "follower")
    });
}

struct World<'a> {
    shell: &'a Shell,
    rng: StdRng,
    nodes: Vec<Running>,
    backup: Option<Running>,
    has_five: bool,
}

impl World<'_> {
    fn step(&mut self) {
        let (shell, node) = (self.shell, self.rng.random_range(0..NODES));
        let pause = Duration::from_millis(self.rng.random_range(0..4000));
        let steps = ["once", "cut", "follow", "kill", "pause", "wipe", "change"];
        let step = *steps.choose(&mut self.rng).unwrap();
        eprintln!("at height {}: {step}, node {node}, {pause:?}", height(shell));
        match step {
            "once" => self.back_up_once(node),
            "cut" => {
                self.follow();
                sleep(pause / 4);
                self.kill_the_backup();
            }
            "follow" => self.follow(),
            "kill" => self.restart(node, || sleep(pause)),
            "pause" => {
                self.nodes[usize::from(node)].signal(Signal::STOP);
                sleep(pause);
                self.nodes[usize::from(node)].signal(Signal::CONT);
            }
            "wipe" => {
                (0..NODES).for_each(|node| await_recovery(shell, node));
                self.restart(node, || {
                    fs::remove_dir_all(shell.path(&home(node)).join("data")).unwrap()
                });
            }
            _ => self.change_the_set(),
        }
        sleep(pause / 2);
    }

    /// It may fail while the node catches up. Once it succeeds, the folder restores what the node had.
    fn back_up_once(&mut self, node: u16) {
        self.kill_the_backup();
        let (shell, line) = (self.shell, format!("db backup --home {} kept", home(node)));
        let had = BlockFolder::open(&shell.path(&home(node)).join("data/chain")).unwrap().height();
        eventually(|| shell.output(&line).status.success());
        assert!(height_of(shell, "kept") >= Some(had));
    }

    fn follow(&mut self) {
        self.kill_the_backup();
        let (home, renewal) = (home(self.rng.random_range(0..NODES)), self.rng.random_range(2..40));
        let line = format!("db backup --home {home} kept --follow --renew-after {renewal}");
        self.backup = Some(self.shell.start(&line, "backup.log"));
    }

    fn kill_the_backup(&mut self) {
        if let Some(mut backup) = self.backup.take() {
            assert!(backup.is_running(), "the backup has ended by itself");
            backup.stop(Signal::KILL);
        }
    }

    fn restart(&mut self, node: u16, meanwhile: impl FnOnce()) {
        self.nodes.remove(node.into()).stop(Signal::KILL);
        meanwhile();
        self.nodes.insert(node.into(), self.shell.start_node(&home(node), ""));
        self.shell.await_status(&home(node), |it| it["height"].is_u64());
    }

    fn change_the_set(&mut self) {
        let shell = self.shell;
        shell.await_status(&home(0), |it| it["ready"] == true);
        let change = match self.has_five {
            true => format!("remove {}", shell.json("fifth.json")["mesh_key"].as_str().unwrap()),
            false => "add fifth.json".into(),
        };
        shell.ok(&format!("validator {change} {GOVERNORS} --force"));
        self.has_five ^= true;
        shell.await_status(&home(4), |it| (it["role"] == "validator") == self.has_five);
    }

    /// Either the blocks stay and a node is given the folder, or nothing stays and all found a new chain.
    fn lose_all_and_restore(&mut self) {
        let (shell, keeps_blocks) = (self.shell, self.rng.random_bool(0.3));
        let top = height_of(shell, "kept").unwrap();
        let pieces = Backup::open(&shell.path("kept/pieces")).unwrap().pieces();
        eprintln!("height {top} from {pieces:?}; the blocks stay: {keeps_blocks}");
        assert!(BTreeSet::from_iter(pieces.iter().map(|it| it.position())).len() >= 8);
        let blocks = Vec::from_iter((1..=top).map(|height| block(shell, 0, height)));
        self.nodes.drain(..).for_each(|node| _ = node.stop(Signal::KILL));
        shell.write("new-genesis.json", shell.ok("genesis --continue kept"));
        for home in (0..NODES).map(home) {
            let lost = shell.path(&home).join(if keeps_blocks { "data/state" } else { "data" });
            fs::remove_dir_all(lost).unwrap();
            if keeps_blocks {
                let mut config = read_config(&shell.path(&home)).unwrap();
                config.chain.backups = vec![shell.path("kept")];
                shell.write(&format!("{home}/config.toml"), config.to_toml());
            } else {
                shell.ok(&format!("db refound --home {home} --genesis new-genesis.json kept"));
                let report = shell.ok(&format!("db verify --home {home}"));
                assert!(report.contains(blocks[top as usize - 1]["state_root"].as_str().unwrap()));
                assert!(report.contains("holes     0\n") && report.contains("missing   0 blocks"));
            }
        }
        if !keeps_blocks {
            // The old blocks stay with a follower of the old chain.
            let port = shell.base_port + 3 * NODES;
            shell.ok(&format!("init --home old --genesis kept/genesis.json --base-port {port}"));
            assert!(shell.ok("db restore --home old kept").contains("every block"));
            let _old = shell.start_node("old", "");
            shell.await_status("old", |_| true);
            assert!((1..=top).map(|height| block(shell, NODES, height)).eq(blocks.iter().cloned()));
        }
        self.nodes = start_all(shell);
        let kept = if keeps_blocks { &blocks[..] } else { &[] };
        for node in 0..NODES {
            await_height(shell, node, kept.len() as u64 + 1);
            await_history(shell, node);
            assert!((1..).zip(kept).all(|(height, it)| block(shell, node, height) == *it));
        }
    }
}

/// Rich accounts make poor ones, which get more than the fee only later, and then make others.
fn pay(shell: &Shell, seed: u64, stopped: &Receiver<()>) {
    let people: Population = read_json(&shell.path("net/accounts.json")).unwrap();
    let genesis: Genesis = read_json(&shell.path("net/genesis.json")).unwrap();
    let (runtime, rng) =
        (tokio::runtime::Runtime::new().unwrap(), &mut StdRng::seed_from_u64(!seed));
    let connect =
        |node| Client::new(&shell.api(node)).unwrap().with_timeout(Duration::from_secs(2));
    let clients = Vec::from_iter((0..NODES).map(connect));
    let mut keys = Vec::from_iter((2..100).map(|it| people.key(it).unwrap()));
    while stopped.recv_timeout(Duration::from_millis(500)) == Err(RecvTimeoutError::Timeout) {
        keys.extend((0..4).map(|_| AccountKey::from_seed(&rng.random())));
        let addresses = keys.iter().map(AccountKey::address).collect();
        let query = AccountsQuery { addresses, height: None, proof: false };
        let client = clients.choose(rng).unwrap();
        let Ok(answer) = runtime.block_on(client.accounts(&query)) else { continue };
        let mut transfers = Vec::new();
        for (key, held) in keys.iter().zip(answer.accounts) {
            if held.balance > ACCOUNT_FEE + 1 && rng.random_bool(0.2) {
                let old = people.address(rng.random_range(100..people.accounts));
                let young = *query.addresses[keys.len() - 40..].choose(rng).unwrap();
                let to = *[old, young].choose(rng).unwrap();
                let amount =
                    rng.random_range(1..2 * ACCOUNT_FEE).min(held.balance - ACCOUNT_FEE - 1);
                transfers.push(key.transfer(genesis.chain_id(), to, amount, held.nonce));
            }
        }
        let _ = runtime.block_on(client.submit(&transfers));
    }
}
