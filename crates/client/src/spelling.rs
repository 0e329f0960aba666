//! Many paths for one height. A balancer may choose its node by the path, and would then give each
//! repeat of a request to the node that could not answer it.

use std::collections::HashMap;

use parking_lot::Mutex;
use reqwest::Url;

const SPELLINGS: usize = 32;
/// So many requests are remembered.
const KEPT: usize = 1024;

/// Each of the first 32 differs, and nodes read all alike. In haproxy's hash modulo 16, a zero only flips
/// the sign, `+` changes the parity, and each `0%30` moves it by two.
pub(crate) fn spell(height: u64, nth: usize) -> String {
    let (sign, pairs) = ("+".repeat(nth % 2), "0%30".repeat(nth % SPELLINGS / 4));
    format!("{sign}{pairs}{}{height}", "0".repeat(nth / 2 % 2))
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

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn assert_haproxy_reaches_all(nodes: u32) {
        for height in 1..200 {
            let place = |nth| {
                let path = format!("/v1/headers/{}", spell(height, nth));
                let add = |hash: u32, it| hash.wrapping_mul(65_599).wrapping_add(u32::from(it));
                path.bytes().fold(0, add) % nodes
            };
            let reached: HashSet<_> = (0..SPELLINGS).map(place).collect();
            assert_eq!(reached.len(), nodes as usize, "a node is missed at {height}");
        }
    }

    #[test]
    fn the_spellings_reach_each_of_a_few_nodes_behind_haproxy() {
        [2, 3, 4, 5, 6, 8, 16].into_iter().for_each(assert_haproxy_reaches_all);
    }

    /// A known issue: there are only 32.
    #[test]
    #[should_panic(expected = "a node is missed")]
    fn the_spellings_reach_each_of_ten_nodes_behind_haproxy() {
        assert_haproxy_reaches_all(10);
    }
}
