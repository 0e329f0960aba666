//! Replays `clients/transcripts/`, whose README has the format.

use std::{fs, path::Path};

use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::*;
use crate::{ErrorCode, InvalidPayment, VerifyError};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Transcript {
    about: String,
    start: Start,
    steps: VecDeque<Step>,
    end: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Step {
    call: Value,
    #[serde(default)]
    answer: Value,
    fails: Option<String>,
    #[serde(default)]
    takes_ms: u64,
}

struct Replay {
    about: String,
    steps: VecDeque<Step>,
    now: u64,
}

fn error(name: &str) -> Error {
    match name {
        "gone" => ApiError::new(ErrorCode::Gone, name).into(),
        "not_yet" => ApiError::not_yet(name).into(),
        "lie" => VerifyError::Contradiction.into(),
        "refused" => Error::InvalidPayment(InvalidPayment::Transfer),
        _ => panic!("no failure is called {name}"),
    }
}

fn name(error: &Error) -> &'static str {
    match error {
        Error::InvalidPayment(InvalidPayment::UnusedAt) => "unused_at",
        Error::InvalidPayment(_) => "refused",
        Error::Verify(_) => "lie",
        _ if error.is_retryable() => "not_yet",
        _ => "gone",
    }
}

fn ends(nonces: Nonces) -> [u64; 2] {
    nonces.into_inner().into()
}

impl Replay {
    fn call<T: DeserializeOwned>(&mut self, call: Value) -> Result<T, Error> {
        let (about, left) = (&self.about, self.steps.len());
        let step = self.steps.pop_front().unwrap_or_else(|| panic!("{about}: {call} is too much"));
        assert_eq!(call, step.call, "{about}: {left} steps before the end");
        self.now += step.takes_ms;
        match step.fails {
            Some(name) => Err(error(&name)),
            None => Ok(serde_json::from_value(step.answer).unwrap()),
        }
    }
}

impl World for Replay {
    fn now(&self) -> u64 {
        self.now
    }

    async fn account(&mut self, min_height: u64) -> Result<Sighting, Error> {
        self.call(json!(["account", min_height]))
    }

    async fn admit(&mut self, next: u64) -> Result<(), Error> {
        self.call(json!(["admit", next]))
    }

    async fn submit(&mut self, nonces: Nonces, can_spare: bool) -> Result<Option<u64>, Error> {
        self.call(json!(["submit", ends(nonces), can_spare]))
    }

    fn offer(&mut self, node: usize, nonces: Nonces, times: usize) {
        self.call(json!(["offer", node, ends(nonces), times])).unwrap()
    }

    async fn holds(&mut self, nonce: u64) -> bool {
        self.call(json!(["holds", nonce])).unwrap()
    }

    async fn locate(&mut self, nonce: u64, asks_all: bool) -> Vec<u64> {
        self.call(json!(["locate", nonce, asks_all])).unwrap()
    }

    async fn read(&mut self, height: u64, is_hasty: bool) -> Result<Option<Nonces>, Error> {
        let nonces: Option<[u64; 2]> = self.call(json!(["read", height, is_hasty]))?;
        Ok(nonces.map(|[first, last]| first..=last))
    }

    fn settle(&mut self, nonce: u64) -> Result<Fate, Error> {
        self.call(json!(["settle", nonce]))
    }

    fn give_up(&mut self, nonces: Nonces, why: Error) {
        self.call(json!(["give_up", ends(nonces), name(&why)])).unwrap()
    }

    async fn lapse(&mut self, nonce: u64) -> Result<bool, Error> {
        self.call(json!(["lapse", nonce]))
    }

    fn sign_anew(&mut self, lost: u64, successor: Open) -> Result<Option<u64>, Error> {
        self.call(json!(["sign_anew", lost, successor]))
    }

    async fn admit_cancel(&mut self, nonces: Nonces) -> Result<(), Error> {
        self.call(json!(["admit_cancel", ends(nonces)]))
    }

    async fn cancel(&mut self, nonces: Nonces) -> Result<(), Error> {
        self.call(json!(["cancel", ends(nonces)]))
    }
}

#[tokio::test]
async fn each_transcript_is_replayed() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../clients/transcripts");
    for file in ["sending", "searching", "successors", "deadlines", "cancels"] {
        let text = fs::read_to_string(folder.join(file).with_extension("json")).unwrap();
        let transcripts: Vec<Transcript> = serde_json::from_str(&text).unwrap();
        assert!(!transcripts.is_empty());
        for Transcript { about, start, steps, end } in transcripts {
            let mut replay = Replay { about, steps, now: 0 };
            let result = Settler::run(&mut replay, start).await;
            let ended = result.as_ref().map_or_else(name, |()| "done");
            assert_eq!((ended, replay.steps.len()), (&*end, 0), "{}", replay.about);
        }
    }
}
