//! Inside each crate, modules are laid out one way and import one another in one direction.
//!
//! A module counts as one unit with everything in its folder, so a parent and its children may use
//! each other. The rule is for siblings: if anything in `a` names an item of `b`, nothing in `b` may
//! name an item of `a`, either directly or through other siblings. An item belongs to the module
//! that defines it, wherever it is re-exported. Code under `#[cfg(test)]` is left out.
#![expect(clippy::unwrap_used, reason = "all of this is a test")]

use std::{
    collections::{BTreeMap, VecDeque},
    fs,
    path::{Path, PathBuf},
};

use syn::{Attribute, ImplItem, Item, ItemFn, ItemImpl, ItemMod, ItemUse, UseTree, visit::Visit};
use walkdir::WalkDir;

/// A path from the root of a crate, such as `["tree", "node"]`, or a path as the source writes it.
type Names = Vec<String>;

#[test]
fn a_module_with_children_is_a_file_beside_their_folder() {
    let files = source_folders().into_iter().flat_map(WalkDir::new).flatten();
    let misplaced: Vec<_> =
        files.filter(|file| file.file_name() == "mod.rs").map(|it| it.into_path()).collect();
    assert!(misplaced.is_empty(), "move each `foo/mod.rs` to `foo.rs`: {misplaced:#?}");
}

#[test]
fn no_crate_has_an_import_cycle() {
    let mut found = Vec::new();
    for folder in source_folders() {
        let name = folder.parent().unwrap().file_name().unwrap().display();
        found.extend(Crate::read(&folder).cycles().iter().map(|it| format!("in {name}:\n{it}")));
    }
    assert!(found.is_empty(), "import cycles\n{}", found.join("\n"));
}

#[test]
fn a_cycle_is_found_through_re_exports_and_children_but_not_through_tests() {
    let cycles = |source| {
        let mut read = Crate::default();
        read.visit_file(&syn::parse_str(source).unwrap());
        read.cycles()
    };
    let through_both = "pub use a::A;
        mod a { pub struct A; mod child { fn f() { crate::b::f() } } }
        mod b { use super::{A as Other}; }";
    assert_eq!(cycles(through_both), ["  a::child uses b::f\n  b uses a::A"]);

    let through_tests = "mod a { use crate::b; } mod b { #[cfg(test)] mod t { use crate::a; } }";
    assert!(cycles(through_tests).is_empty());
    assert!(cycles("mod a { use child::C; mod child { use super::A; } }").is_empty());
}

#[derive(Default)]
struct Crate {
    source_folder: PathBuf,
    /// The module that is being read.
    current: Names,
    modules: BTreeMap<Names, Module>,
}

#[derive(Default)]
struct Module {
    /// What each `use` brings in, by the name that it has here.
    imports: BTreeMap<String, Names>,
    /// Every path in the module, those of its imports included.
    paths: Vec<Names>,
}

impl Crate {
    fn read(source_folder: &Path) -> Self {
        let mut read = Self { source_folder: source_folder.to_owned(), ..Self::default() };
        read.read_first_of(["lib.rs", "main.rs"].map(|name| source_folder.join(name)));
        read
    }

    fn read_first_of(&mut self, files: [PathBuf; 2]) {
        let text = files.iter().find_map(|file| fs::read_to_string(file).ok());
        let text = text.unwrap_or_else(|| panic!("none of {files:?} is there"));
        self.visit_file(&syn::parse_file(&text).unwrap());
    }

    fn module(&mut self) -> &mut Module {
        self.modules.entry(self.current.clone()).or_default()
    }

    fn note_import(&mut self, prefix: &[String], tree: &UseTree) {
        let path_to = |name: &syn::Ident| match name.to_string() {
            name if name == "self" && !prefix.is_empty() => prefix.to_vec(),
            name => [prefix, &[name]].concat(),
        };
        let (name, path) = match tree {
            UseTree::Path(it) => return self.note_import(&path_to(&it.ident), &it.tree),
            UseTree::Group(it) => {
                return it.items.iter().for_each(|it| self.note_import(prefix, it));
            }
            UseTree::Glob(_) => return self.module().paths.push(prefix.to_vec()),
            UseTree::Rename(it) => (it.rename.to_string(), path_to(&it.ident)),
            UseTree::Name(it) => (path_to(&it.ident).pop().unwrap(), path_to(&it.ident)),
        };
        self.module().paths.push(path.clone());
        self.module().imports.insert(name, path);
    }

    /// The path from the crate's root to where an item is defined. An item of another crate
    /// resolves to the module that imports it, and so never leaves that module.
    fn resolve(&self, from: &[String], path: &[String]) -> Names {
        let mut at = from.to_vec();
        for name in path {
            let Some(module) = self.modules.get(&at) else { break };
            let child = [&at[..], std::slice::from_ref(name)].concat();
            at = match (name.as_str(), module.imports.get(name)) {
                ("crate", _) => Vec::new(),
                ("self", _) => at,
                ("super", _) => at[..at.len() - 1].to_vec(),
                (_, Some(import)) if !self.modules.contains_key(&child) && import[0] != *name => {
                    self.resolve(&at, import)
                }
                _ => child,
            };
        }
        at
    }

    /// For each module and each sibling that it uses, one such use in words.
    fn uses(&self) -> BTreeMap<Names, BTreeMap<Names, String>> {
        let mut uses: BTreeMap<Names, BTreeMap<Names, String>> = BTreeMap::new();
        for (user, module) in &self.modules {
            for used in module.paths.iter().map(|path| self.resolve(user, path)) {
                let shared = user.iter().zip(&used).take_while(|(a, b)| a == b).count();
                if let (Some(from), Some(to)) = (user.get(..=shared), used.get(..=shared))
                    && self.modules.contains_key(to)
                {
                    let words = format!("  {} uses {}", user.join("::"), used.join("::"));
                    uses.entry(from.to_vec()).or_default().entry(to.to_vec()).or_insert(words);
                }
            }
        }
        uses
    }

    /// For each module, the shortest cycle in which it is the first by name, one use on a line.
    fn cycles(&self) -> Vec<String> {
        let uses = self.uses();
        let shortest_from = |start: &Names| {
            let (mut queue, mut seen) = (VecDeque::from([(start, Vec::new())]), Vec::new());
            while let Some((at, route)) = queue.pop_front() {
                for (next, words) in uses.get(at).into_iter().flatten() {
                    let route = [&route[..], &[words.as_str()]].concat();
                    if next == start {
                        return Some(route.join("\n"));
                    }
                    if next > start && !seen.contains(&next) {
                        seen.push(next);
                        queue.push_back((next, route));
                    }
                }
            }
            None
        };
        uses.keys().filter_map(shortest_from).collect()
    }
}

impl Visit<'_> for Crate {
    fn visit_item(&mut self, item: &Item) {
        let attributes: &[Attribute] = match item {
            Item::Fn(ItemFn { attrs, .. })
            | Item::Impl(ItemImpl { attrs, .. })
            | Item::Mod(ItemMod { attrs, .. })
            | Item::Use(ItemUse { attrs, .. }) => attrs,
            _ => &[],
        };
        if !is_for_tests(attributes) {
            syn::visit::visit_item(self, item);
        }
    }

    fn visit_impl_item(&mut self, item: &ImplItem) {
        if !matches!(item, ImplItem::Fn(function) if is_for_tests(&function.attrs)) {
            syn::visit::visit_impl_item(self, item);
        }
    }

    fn visit_item_mod(&mut self, module: &ItemMod) {
        self.current.push(module.ident.to_string());
        self.module();
        if let Some((_, items)) = &module.content {
            items.iter().for_each(|item| self.visit_item(item));
        } else {
            let folder = self.source_folder.join(self.current.join("/"));
            self.read_first_of([folder.with_extension("rs"), folder.join("mod.rs")]);
        }
        self.current.pop();
    }

    fn visit_file(&mut self, file: &syn::File) {
        self.module();
        syn::visit::visit_file(self, file);
    }

    fn visit_item_use(&mut self, item: &ItemUse) {
        self.note_import(&[], &item.tree);
    }

    /// `pub(in path)` names a module without using it.
    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    fn visit_path(&mut self, path: &syn::Path) {
        if path.segments.len() > 1 {
            let names = path.segments.iter().map(|segment| segment.ident.to_string()).collect();
            self.module().paths.push(names);
        }
        syn::visit::visit_path(self, path);
    }
}

fn is_for_tests(attributes: &[Attribute]) -> bool {
    let mut lists = attributes.iter().filter_map(|it| it.meta.require_list().ok());
    lists.any(|list| list.path.is_ident("cfg") && list.tokens.to_string() == "test")
}

fn source_folders() -> Vec<PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let crates = fs::read_dir(root.join("crates")).unwrap().map(|entry| entry.unwrap().path());
    crates.chain([root.join("xtask")]).map(|folder| folder.join("src")).collect()
}
