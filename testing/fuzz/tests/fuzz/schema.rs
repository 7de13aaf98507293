//! Lists the definitions of every type that is stored or sent, straight from the sources.
//!
//! The encoding is positional, so even a new enum variant or a new table is a new format: an older build cannot
//! read it. A list of types that is kept by hand would miss exactly those additions.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use proc_macro2::{TokenStream, TokenTree};
use quote::ToTokens;
use syn::{Attribute, Fields, Item, Visibility};

/// The crates whose serialisable types may all be on disk, and those whose types may all be on the wire.
const STORING: &[&str] = &["engine", "consensus", "store", "meta", "node"];
const SENDING: &[&str] = &["protocol", "transport", "consensus", "meta"];
/// The crates whose types count only where one of the above refers to them.
const SHARED: &[&str] = &["layout", "protocol"];

/// A type, a table or an encoding, without its comments and visibility.
struct Definition {
    names: BTreeSet<String>,
    text: String,
    mentions: BTreeSet<String>,
}

pub fn stored() -> String {
    reachable_from(STORING)
}

pub fn sent() -> String {
    reachable_from(SENDING)
}

/// The definitions in these crates, and the shared ones that they mention: sorted, one on each line.
fn reachable_from(crates: &[&str]) -> String {
    let (mut found, mut unreached) = (definitions_in(crates), definitions_in(SHARED));
    let mut lines = BTreeSet::new();
    while let Some(definition) = found.pop() {
        found.extend(unreached.extract_if(.., |other| !other.names.is_disjoint(&definition.mentions)));
        lines.insert(definition.text + "\n");
    }
    lines.into_iter().collect()
}

fn definitions_in(crates: &[&str]) -> Vec<Definition> {
    let mut definitions = Vec::new();
    for name in crates {
        collect(
            &Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates").join(name).join("src"),
            &mut definitions,
        );
    }
    definitions
}

fn collect(path: &Path, definitions: &mut Vec<Definition>) {
    // A migration's types belong to an earlier format.
    if path.file_stem().is_some_and(|stem| stem == "tests" || stem == "format9") {
        return;
    }
    if path.is_dir() {
        for entry in fs::read_dir(path).expect("the sources are there") {
            collect(&entry.expect("the sources can be listed").path(), definitions);
        }
    } else if path.extension().is_some_and(|extension| extension == "rs") {
        let file = syn::parse_file(&fs::read_to_string(path).expect("it is text")).expect("it compiles");
        definitions.extend(file.items.into_iter().filter_map(definition));
    }
}

fn definition(item: Item) -> Option<Definition> {
    let (name, tokens) = match item {
        Item::Struct(mut item) if is_serialised(&item.attrs) => {
            strip(&mut item.attrs, &mut item.vis);
            strip_fields(&mut item.fields);
            (item.ident.to_token_stream(), item.to_token_stream())
        }
        Item::Enum(mut item) if is_serialised(&item.attrs) => {
            strip(&mut item.attrs, &mut item.vis);
            for variant in &mut item.variants {
                strip(&mut variant.attrs, &mut Visibility::Inherited);
                strip_fields(&mut variant.fields);
            }
            (item.ident.to_token_stream(), item.to_token_stream())
        }
        Item::Const(mut item) if words(item.ty.to_token_stream()).contains("Table") => {
            strip(&mut item.attrs, &mut item.vis);
            (TokenStream::new(), item.to_token_stream())
        }
        // Keys and a few values are encoded by hand.
        Item::Impl(item) => {
            let implemented = words(item.trait_.as_ref()?.1.to_token_stream());
            implemented.iter().find(|name| ["Key", "Serialize"].contains(&name.as_str()))?;
            (item.self_ty.to_token_stream(), item.to_token_stream())
        }
        // These declare ids, enums of requests, and keys.
        Item::Macro(item) if item.ident.is_none() => {
            let kind = item.mac.path.segments.last()?.ident.to_string();
            let tokens = without_comments(item.mac.tokens);
            let name =
                tokens.clone().into_iter().filter(|token| matches!(token, TokenTree::Ident(_))).collect();
            (kind != "rules" && kind != "thread_local").then_some((name, tokens))?
        }
        _ => return None,
    };
    let tokens = without_comments(tokens);
    let text =
        tokens.to_string().replace(" ,", ",").replace(" :", ":").replace(", }", " }").replace('\n', " ");
    Some(Definition { names: words(name), text, mentions: words(tokens) })
}

fn is_serialised(attributes: &[Attribute]) -> bool {
    attributes
        .iter()
        .any(|it| it.path().is_ident("derive") && words(it.to_token_stream()).contains("Serialize"))
}

fn strip(attributes: &mut Vec<Attribute>, visibility: &mut Visibility) {
    attributes.retain(|attribute| attribute.path().is_ident("serde"));
    *visibility = Visibility::Inherited;
}

fn strip_fields(fields: &mut Fields) {
    fields.iter_mut().for_each(|field| strip(&mut field.attrs, &mut field.vis));
}

/// Drops each `#[doc = ".."]`, which is how a doc comment appears among tokens.
fn without_comments(tokens: TokenStream) -> TokenStream {
    let mut kept: Vec<TokenTree> = Vec::new();
    for token in tokens {
        match token {
            TokenTree::Group(group) if group.stream().to_string().starts_with("doc =") => drop(kept.pop()),
            TokenTree::Group(group) => {
                kept.push(
                    proc_macro2::Group::new(group.delimiter(), without_comments(group.stream())).into(),
                );
            }
            token => kept.push(token),
        }
    }
    kept.into_iter().collect()
}

/// The identifiers that start with a capital, which are the names of types and variants.
fn words(tokens: TokenStream) -> BTreeSet<String> {
    let text = tokens.to_string();
    let identifiers = text.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    identifiers.filter(|word| word.starts_with(char::is_uppercase)).map(String::from).collect()
}
