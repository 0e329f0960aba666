//! Many paths for one height. A balancer may choose its node by the path, and would then give each
//! repeat of a request to the node that could not answer it.

use std::collections::HashMap;

use parking_lot::Mutex;
use reqwest::Url;

const SPELLINGS: usize = 32;
/// So many requests are remembered.
const KEPT: usize = 1024;

/// Each of the first 32 differs, and nodes read all alike. Zeros alone would never change the parity of
/// haproxy's hash, which decides between two nodes.
pub(crate) fn spell(height: u64, nth: usize) -> String {
    format!("{}{}{height}", "+".repeat(nth % 2), "0".repeat(nth % SPELLINGS / 2))
}

/// How often one URL has lately been asked for each block, and each page of headers.
#[derive(Default)]
pub(crate) struct Spellings(Mutex<HashMap<Url, usize>>);

impl Spellings {
    /// Gives such a request another path each time. The first is the plain one.
    pub fn vary(&self, url: &mut Url) -> Option<()> {
        let (before, route) = url.path().rsplit_once("/v1/")?;
        let (kind, rest) =
            route.split_once('/').filter(|it| matches!(it.0, "blocks" | "headers"))?;
        let (digits, after) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
        let height = digits.parse().ok().filter(|it| spell(*it, 0) == digits)?;
        let mut asked = self.0.lock();
        let nth = asked.remove(url).unwrap_or(0);
        if asked.len() >= KEPT {
            asked.clear();
        }
        asked.insert(url.clone(), (nth + 1) % SPELLINGS);
        url.set_path(&format!("{before}/v1/{kind}/{}{after}", spell(height, nth)));
        Some(())
    }
}
