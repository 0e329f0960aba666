//! Where a home's [marks in memory](Volatile) are, and how an operator vouches for a disk that has none.
//!
//! A running node is asked by a file in `data/`, so only those who may write there can ask, and the command need
//! not see the node's memory. The node heeds no request from before its start, since an image could have one.

use std::{
    env,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use kestrel_chain::NEWCOMER_FILE;
use kestrel_consensus::{VoteMemory, has_voted};
use kestrel_disk::Volatile;
use kestrel_ledger::{ChainId, Genesis, MeshKey};

use super::{
    DATA_DIR, GENESIS_FILE, Home, HomeError, KEY_FILE, Secret, chain_dir, consensus_dir, data,
    has_had_a_block, names::list, owner::named_key, read_json,
};

/// The variable that names a folder on a tmpfs for the marks, in place of the usual two.
pub const RUNTIME_DIR: &str = "KESTREL_RUNTIME_DIR";
/// The first is the service's. The second needs no setup, but systemd's `RemoveIPC` may empty it.
const PLACES: [&str; 2] = ["/run/kestrel", "/dev/shm"];
const REQUEST: &str = "vouch";
/// What the node renames the request to.
const ANSWER: &str = "vouched";
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(50);

/// The marks of one key on one chain in one home.
#[derive(Clone, Debug)]
pub(crate) struct Memory {
    pub marks: Arc<Volatile>,
    pub votes: Arc<VoteMemory>,
}

impl Memory {
    pub(super) fn open(home: &Path, chain_id: &ChainId, key: &MeshKey, trusts_disk: bool) -> Self {
        let chosen = env::var_os(RUNTIME_DIR).filter(|it| !it.is_empty());
        let places = chosen.map_or_else(|| PLACES.map(PathBuf::from).into(), |it| vec![it.into()]);
        let key = hex::encode(&key.0[..8]);
        let subject = format!("{}-{key}", hex::encode(&chain_id.0[..8]));
        let marks = Arc::new(Volatile::open(places, &subject, home));
        let votes = VoteMemory::open(marks.clone(), consensus_dir(home), &key, trusts_disk).into();
        Self { marks, votes }
    }
}

/// Whether the home shows no sign of having had a part in its chain. It may be in use.
pub fn is_new(home: &Path, chain_id: &ChainId) -> bool {
    !has_had_a_block(home, chain_id)
        && (chain_dir(home).join(NEWCOMER_FILE).exists()
            || matches!(has_voted(&consensus_dir(home)), Ok(false)))
}

/// States that the disk of `home` is no old image, whether its node runs or not. A disk that is known to lack
/// votes stays lost. It blocks.
pub fn vouch(home: &Path) -> Result<(), HomeError> {
    let [request, answer] = [REQUEST, ANSWER].map(|it| home.join(DATA_DIR).join(it));
    let genesis: Genesis = read_json(&home.join(GENESIS_FILE))?;
    remove(&answer).map_err(HomeError::io(&answer))?;
    let began = Instant::now();
    let outcome = loop {
        if answer.exists() {
            break Ok(());
        }
        match data::claim(home, genesis.chain_id()) {
            Err(HomeError::InUse { .. }) if began.elapsed() < PATIENCE => {
                File::create(&request).map_err(HomeError::io(&request))?;
                thread::sleep(POLL);
            }
            Err(HomeError::InUse { path }) => break Err(HomeError::Unanswered { path }),
            lock => break lock.and_then(|it| vouch_while_stopped(home, genesis.chain_id(), &it)),
        }
    };
    let _ = [request, answer].map(fs::remove_file);
    outcome
}

fn vouch_while_stopped(home: &Path, chain_id: &ChainId, lock: &File) -> Result<(), HomeError> {
    let user = lock.metadata().map_err(HomeError::io(home))?.uid();
    let marked = match user == rustix::process::geteuid().as_raw() {
        true => Memory::open(home, chain_id, &public_key(home)?, false).votes.end_doubt(),
        false => Err(io::Error::other("the node's data belongs to another user")),
    };
    marked.map_err(|error| HomeError::NoMemory { error })
}

/// Only the service may have the passphrase of an encrypted key, so the name in the data stands in for that.
fn public_key(home: &Path) -> Result<MeshKey, HomeError> {
    let file = home.join(KEY_FILE);
    let named = || list(&chain_dir(home)).ok()?.iter().find_map(|it| named_key(it));
    match Secret::is_encrypted(&file).then(named).flatten() {
        Some(key) => Ok(key),
        None => Ok(Secret::read(&file)?.node_key().mesh_key()),
    }
}

/// The requests to the node that runs in a home.
pub(crate) struct Requests {
    data: PathBuf,
    /// Whether any from before the start is known to be gone.
    are_new: bool,
}

impl Requests {
    pub fn new(home: &Home) -> Self {
        Self { data: home.data.clone(), are_new: false }
    }

    /// Has `grant` called if there is one, and answers it. It blocks.
    pub fn take(&mut self, grant: impl FnOnce()) {
        let request = self.data.join(REQUEST);
        if !self.are_new {
            self.are_new = remove(&request).is_ok();
        } else if request.exists() {
            grant();
            let _ = fs::rename(request, self.data.join(ANSWER));
        }
    }
}

fn remove(file: &Path) -> io::Result<()> {
    fs::remove_file(file)
        .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) })
}
