//! Imports run one way between the files of a crate, as cargo makes them do between crates.
//!
//! A file imports another if it names an item of that one, by a `use` or by a path. A re-export counts as an import of the file
//! that defines the item. `circles.txt` lists the files that are still in a circle, and `BLESS=1` renews it.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use petgraph::algo::tarjan_scc;
use petgraph::graph::DiGraph;
use syn::visit::{self, Visit};
use syn::{ItemMod, ItemUse, UseTree, Visibility};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// A module or an item, from the root of its crate.
type Name = Vec<String>;

#[derive(Default)]
struct Source {
    file: PathBuf,
    module: Name,
    mentions: Vec<Name>,
    /// What each name that it brings in stands for.
    aliases: BTreeMap<String, Name>,
}

impl Source {
    /// A path that begins with another crate's name becomes one in this module, which leads nowhere.
    fn absolute(&self, path: Name) -> Name {
        path.into_iter().fold(self.module.clone(), |mut name, part| {
            match &*part {
                "crate" => name.clear(),
                "super" => drop(name.pop()),
                "self" => {}
                _ => name.push(part),
            }
            name
        })
    }

    fn add_use(&mut self, tree: &UseTree, prefix: Name, is_reexport: bool) {
        let with = |part: &syn::Ident| [&prefix[..], &[part.to_string()]].concat();
        let (path, alias) = match tree {
            UseTree::Path(it) => return self.add_use(&it.tree, with(&it.ident), is_reexport),
            UseTree::Group(it) => {
                return it.items.iter().for_each(|tree| self.add_use(tree, prefix.clone(), is_reexport));
            }
            UseTree::Name(it) => (with(&it.ident), Some(&it.ident)),
            UseTree::Rename(it) => (with(&it.ident), Some(&it.rename)),
            UseTree::Glob(_) => (prefix.clone(), None),
        };
        let name = self.absolute(path);
        self.aliases.extend(alias.map(|alias| (alias.to_string(), name.clone())));
        self.mentions.extend((!is_reexport).then_some(name));
    }
}

impl Visit<'_> for Source {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.add_use(&item.tree, Name::new(), !matches!(item.vis, Visibility::Inherited));
    }

    fn visit_path(&mut self, path: &syn::Path) {
        if path.segments.len() > 1 {
            self.mentions.push(self.absolute(path.segments.iter().map(|it| it.ident.to_string()).collect()));
        }
        visit::visit_path(self, path);
    }

    /// Inline modules are tests.
    fn visit_item_mod(&mut self, _: &ItemMod) {}

    /// `pub(in a::b)` imports nothing.
    fn visit_visibility(&mut self, _: &Visibility) {}
}

fn sources(directory: &Path, module: &[String]) -> Vec<Source> {
    let read = |file: PathBuf| {
        let stem = file.file_stem().unwrap().to_str().unwrap().to_owned();
        let own = if ["lib", "mod"].contains(&&*stem) { module.to_vec() } else { [module, &[stem]].concat() };
        if file.is_dir() {
            return sources(&file, &own);
        } else if file.extension().is_none_or(|it| it != "rs") || file.ends_with("tests.rs") {
            return Vec::new();
        }
        let syntax = syn::parse_file(&fs::read_to_string(&file).unwrap()).unwrap();
        let mut source = Source { file, module: own, ..Source::default() };
        source.visit_file(&syntax);
        vec![source]
    };
    fs::read_dir(directory).unwrap().flat_map(|entry| read(entry.unwrap().path())).collect()
}

/// The index of the file that defines a name.
fn definer(sources: &[Source], name: &[String]) -> Option<usize> {
    let around = sources.iter().enumerate().filter(|(_, source)| name.starts_with(&source.module));
    let (index, source) = around.max_by_key(|(_, source)| source.module.len())?;
    let (item, rest) = name[source.module.len()..].split_first().unzip();
    match item.and_then(|item| source.aliases.get(item)) {
        // Otherwise the alias is of another crate's item.
        Some(target) if !target.starts_with(&source.module) || is_in_child(sources, source, target) => {
            definer(sources, &[target, rest.unwrap_or_default()].concat())
        }
        Some(_) => None,
        None => Some(index),
    }
}

fn is_in_child(sources: &[Source], parent: &Source, name: &[String]) -> bool {
    sources.iter().any(|source| source.module.len() > parent.module.len() && name.starts_with(&source.module))
}

/// Every file under a crate's `src` that is in a circle.
fn files_in_circles(root: &Path) -> Vec<PathBuf> {
    let sources = sources(root, &[]);
    let imports = sources.iter().enumerate().flat_map(|(from, source)| {
        let defined = source.mentions.iter().filter_map(|name| definer(&sources, name));
        defined.map(move |to| (from as u32, to as u32))
    });
    let circles = tarjan_scc(&DiGraph::<(), ()>::from_edges(imports)).into_iter().filter(|it| it.len() > 1);
    circles.flatten().map(|node| sources[node.index()].file.clone()).collect()
}

#[test]
fn no_file_joins_an_import_circle() {
    let crates = Path::new(REPOSITORY).join("crates");
    let files =
        fs::read_dir(&crates).unwrap().flat_map(|it| files_in_circles(&it.unwrap().path().join("src")));
    let now =
        BTreeSet::from_iter(files.map(|file| format!("{}\n", file.strip_prefix(&crates).unwrap().display())));
    let list = concat!(env!("CARGO_MANIFEST_DIR"), "/circles.txt");
    if std::env::var_os("BLESS").is_some() {
        return fs::write(list, String::from_iter(now)).unwrap();
    }
    let listed =
        BTreeSet::from_iter(fs::read_to_string(list).unwrap().split_inclusive('\n').map(String::from));
    assert!(now.is_subset(&listed), "these files are newly in an import circle: {:?}", &now - &listed);
    assert!(
        listed.is_subset(&now),
        "these have left their circles, so run this with BLESS=1: {:?}",
        &listed - &now
    );
}

#[test]
fn a_circle_is_found_through_a_reexport_and_a_bare_path() {
    let root = tempfile::tempdir().unwrap();
    let write = |name, text| fs::write(root.path().join(name), text).unwrap();
    write("lib.rs", "mod a; mod b; mod c; pub use b::B;");
    write("a.rs", "use crate::B; pub struct A(B);");
    write("c.rs", "use super::{B, a::A};");
    write("b.rs", "pub struct B;");
    assert_eq!(files_in_circles(root.path()), [] as [PathBuf; 0]);
    write("b.rs", "pub struct B(Box<crate::a::A>);");
    let found = BTreeSet::from_iter(files_in_circles(root.path()));
    assert_eq!(found, ["a.rs", "b.rs"].map(|name| root.path().join(name)).into());
}
