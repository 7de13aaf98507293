//! Reads another process's environment. Every function here can wait for that process's memory lock, or for a page fault.
//!
//! `/proc/PID/environ` shows the memory in which `execve` left the variables. A program that sets its own title, as with Perl's `$0`
//! or Python's `setproctitle`, copies them to its heap and then overwrites that memory. For such a program we read what its `getenv`
//! reads: the C library's `__environ`, which we find as a debugger does, through the dynamic linker's list of loaded objects.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;

use crate::caller::thread::Thread;

/// No more of an environment is searched. It is what Linux allows a program under the usual limit on stacks.
const MAX_ENVIRONMENT: usize = 2 << 20;
/// The process can put anything in its memory, circular lists too. So one search reads it at most this often.
const MAX_READS: usize = 100_000;
/// Strings are read in aligned pieces of this size, so that no piece runs into a page that is not mapped.
const STRING_PIECE: u64 = 256;

/// Entries of the form `NAME=value`, each of which ends with a zero byte.
#[derive(Default)]
pub(crate) struct Environment(Vec<u8>);

impl Environment {
    /// It is empty if the process has gone, or the mount may not look at it. An error means that another try may find more.
    pub(crate) fn of(thread: Thread) -> io::Result<Self> {
        let mut initial = Vec::new();
        let read = |file: File| file.take(MAX_ENVIRONMENT as u64).read_to_end(&mut initial);
        unless_hidden(File::open(format!("/proc/{}/environ", thread.0)).and_then(read))?;
        if !is_overwritten(&initial) {
            return Ok(Self(initial));
        }
        let moved = unless_hidden(Memory::of(thread))?.and_then(|mut memory| memory.environment());
        if moved.is_none() {
            tracing::warn!(
                thread = thread.0,
                "this process has overwritten its environment, and is linked statically or cannot be traced; it counts as part of its ancestors' batch job"
            );
        }
        Ok(Self(moved.unwrap_or(initial)))
    }

    pub(crate) fn get(&self, name: &str) -> Option<&[u8]> {
        self.0.split(|&byte| byte == 0).find_map(|it| it.strip_prefix(name.as_bytes())?.strip_prefix(b"="))
    }

    pub(crate) fn number(&self, name: &str) -> Option<u64> {
        str::from_utf8(self.get(name)?).ok()?.parse().ok()
    }
}

/// A title is padded with spaces or with zero bytes. Either leaves an entry that has no `=`.
fn is_overwritten(initial: &[u8]) -> bool {
    initial.split_inclusive(|&byte| byte == 0).any(|entry| !entry.contains(&b'='))
}

/// Tells a process that `/proc` will never show from a mount that is short of descriptors or memory just now.
pub(crate) fn unless_hidden<T>(look: io::Result<T>) -> io::Result<Option<T>> {
    match look {
        Err(error) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM)) => {
            Err(error)
        }
        look => Ok(look.ok()),
    }
}

/// The memory of a dynamically linked 64-bit process. The offsets and tags below are those of `<elf.h>` and `<link.h>`.
struct Memory {
    file: File,
    auxiliary_vector: Vec<u8>,
    reads_left: usize,
}

impl Memory {
    fn of(thread: Thread) -> io::Result<Self> {
        let auxiliary_vector = fs::read(format!("/proc/{}/auxv", thread.0))?;
        Ok(Self { file: thread.memory()?, auxiliary_vector, reads_left: MAX_READS })
    }

    fn environment(&mut self) -> Option<Vec<u8>> {
        let variable = self.find_symbol(b"__environ")?;
        let (mut slot, mut entries) = (self.word(variable)?, Vec::new());
        while let entry @ 1.. = self.word(slot)? {
            entries.extend(self.string(entry)?.into_iter().chain([0]));
            (entries.len() <= MAX_ENVIRONMENT).then_some(())?;
            slot = slot.checked_add(8)?;
        }
        Some(entries)
    }

    /// The address of a symbol in the first loaded object that defines it, which is the one that the dynamic linker uses.
    fn find_symbol(&mut self, name: &[u8]) -> Option<u64> {
        const DT_DEBUG: u64 = 21;
        let programs_tags = self.programs_dynamic_section()?;
        let r_debug = self.tag(programs_tags, DT_DEBUG)?;
        let [_r_version, mut link_map] = self.words(r_debug)?;
        loop {
            let [l_addr, _l_name, l_ld, l_next] = self.words(link_map)?;
            if let Some(value) = self.find_in_object(l_addr, l_ld, name) {
                return l_addr.checked_add(value);
            }
            link_map = l_next;
        }
    }

    fn programs_dynamic_section(&mut self) -> Option<u64> {
        const HEADER_SIZE: u64 = 56;
        let (words, _) = self.auxiliary_vector.as_chunks::<8>();
        let given = |key| {
            let (pairs, _) = words.as_chunks::<2>();
            pairs.iter().map(|pair| pair.map(u64::from_ne_bytes)).find(|it| it[0] == key).map(|it| it[1])
        };
        let (headers, count) = (given(libc::AT_PHDR)?, u16::try_from(given(libc::AT_PHNUM)?).ok()?);
        let mut address_of = |p_type| {
            let mut all = (0..count.into()).map(|index: u64| headers.wrapping_add(index * HEADER_SIZE));
            let header = all.find(|&header| self.half_word(header) == Some(p_type))?;
            self.words(header).map(|[_, _p_offset, p_vaddr]| p_vaddr)
        };
        Some(headers.wrapping_sub(address_of(libc::PT_PHDR)?).wrapping_add(address_of(libc::PT_DYNAMIC)?))
    }

    /// Looks a name up in an object's GNU hash table, which lists only the symbols that the object defines.
    fn find_in_object(&mut self, base: u64, tags: u64, name: &[u8]) -> Option<u64> {
        const DT_STRTAB: u64 = 5;
        const DT_SYMTAB: u64 = 6;
        const DT_GNU_HASH: u64 = 0x6fff_fef5;
        const SYMBOL_SIZE: u64 = 24;
        // glibc adds the object's base to these entries as it loads the object, and musl does not.
        let mut table =
            |tag| self.tag(tags, tag).map(|at| if at < base { at.wrapping_add(base) } else { at });
        let (strings, symbols, hashes) = (table(DT_STRTAB)?, table(DT_SYMTAB)?, table(DT_GNU_HASH)?);
        let field =
            |memory: &mut Self, index: u64| memory.half_word(hashes.wrapping_add(4 * index)).map(u64::from);
        let (bucket_count, first_symbol, bloom_words) = (field(self, 0)?, field(self, 1)?, field(self, 2)?);
        let buckets = 4 + 2 * bloom_words;
        let hash = name.iter().fold(5381_u32, |hash, &byte| hash.wrapping_mul(33).wrapping_add(byte.into()));
        let mut index = field(self, buckets + u64::from(hash).checked_rem(bucket_count)?)?;
        loop {
            let chain_entry = field(self, buckets + bucket_count + index.checked_sub(first_symbol)?)?;
            let symbol = symbols.wrapping_add(index * SYMBOL_SIZE);
            let st_name = self.half_word(symbol)?;
            if self.string(strings.wrapping_add(st_name.into()))? == name {
                return self.words(symbol).map(|[_, st_value]| st_value);
            }
            let is_last = chain_entry & 1 == 1;
            (!is_last).then_some(())?;
            index += 1;
        }
    }

    /// The value of an entry of a dynamic section.
    fn tag(&mut self, mut entry: u64, wanted: u64) -> Option<u64> {
        loop {
            match self.words(entry)? {
                [0, _] => return None,
                [tag, value] if tag == wanted => return Some(value),
                _ => entry = entry.checked_add(16)?,
            }
        }
    }

    fn string(&mut self, mut address: u64) -> Option<Vec<u8>> {
        let mut string = Vec::new();
        loop {
            let piece: [u8; STRING_PIECE as usize] = self.bytes(address - address % STRING_PIECE)?;
            let rest = &piece[(address % STRING_PIECE) as usize..];
            string.extend(rest.iter().take_while(|&&byte| byte != 0));
            if rest.contains(&0) {
                return Some(string);
            }
            address = address.checked_add(rest.len() as u64)?;
        }
    }

    fn words<const N: usize>(&mut self, address: u64) -> Option<[u64; N]> {
        let mut words = [0; N];
        for (word, offset) in words.iter_mut().zip((0..).step_by(8)) {
            *word = self.word(address.checked_add(offset)?)?;
        }
        Some(words)
    }

    fn word(&mut self, address: u64) -> Option<u64> {
        self.bytes(address).map(u64::from_ne_bytes)
    }

    fn half_word(&mut self, address: u64) -> Option<u32> {
        self.bytes(address).map(u32::from_ne_bytes)
    }

    fn bytes<const N: usize>(&mut self, address: u64) -> Option<[u8; N]> {
        self.reads_left = self.reads_left.checked_sub(1)?;
        let mut bytes = [0; N];
        self.file.read_exact_at(&mut bytes, address).ok().map(|()| bytes)
    }
}

#[test]
fn only_the_whole_name_finds_a_variable() {
    let environment = Environment(b"OLD_ID=1\0X=ID=2\0IDS=4\0ID=3\xff\0".to_vec());
    assert_eq!(environment.get("ID").unwrap(), b"3\xff");
    assert_eq!((environment.get("I"), environment.number("IDS")), (None, Some(4)));
}

#[test]
fn a_title_is_noticed_whatever_pads_it() {
    assert!(is_overwritten(b"      \0") && is_overwritten(b"rank=1\0\0\0\0"));
    assert!(!is_overwritten(b"") && !is_overwritten(b"A=1\0B=\0"));
}
