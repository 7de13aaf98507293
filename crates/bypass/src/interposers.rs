//! Finds out whether the program has replaced functions of the C library that the annex's threads call.
//!
//! The program's code must never run on those threads. An allocator that was written for one thread has no lock. A tracer logs
//! to a descriptor that it knows by number, and in the annex's table that number is a socket or a user's data file. A sanitizer
//! sees our memory but not our locks. An allocator of our own would not be enough, because the C library calls the program's as
//! each thread starts and ends. So such a process has no annex.
//!
//! This reads the loaded objects' symbol tables itself. `dlsym` skips the compatibility symbols of glibc's `mtrace`, and gives
//! an address in the executable whenever that merely takes a function's address.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::slice;
use std::sync::LazyLock;

use libc::{Elf64_Sym, dl_phdr_info};

const ALLOCATOR: [&CStr; 5] = [c"malloc", c"calloc", c"realloc", c"posix_memalign", c"free"];

/// The functions by which the annex gets or uses descriptors. `lseek` is left out, because tests replace it to step through a
/// direct call. A tracer that wraps it wraps others too.
#[rustfmt::skip]
const DESCRIPTOR_CALLS: [&CStr; 16] = [
    c"open", c"open64", c"close", c"read", c"pread64", c"write", c"writev", c"ioctl", c"fcntl",
    c"socket", c"connect", c"setsockopt", c"send", c"recv", c"epoll_ctl", c"epoll_wait",
];

/// Other functions that the annex calls, and that tracers wrap. `clock_gettime` is left out, because the kernel's vDSO defines it.
#[rustfmt::skip]
const MEMORY_AND_LOCK_CALLS: [&CStr; 14] = [
    c"memcpy", c"memmove", c"memset", c"memcmp", c"bcmp", c"strlen", c"mmap", c"mmap64", c"munmap", c"madvise", c"mprotect",
    c"syscall", c"pthread_mutex_lock", c"pthread_mutex_unlock",
];

/// Only the C library defines this. The loader prefers its definitions to those of any later object.
const MARK_OF_LIBC: &CStr = c"__ctype_b_loc";
/// Symbols that only the preload library defines, and only the `libpthread` of glibc before 2.34. Both define `write`.
const MARKS_OF_HARMLESS: [&CStr; 2] = [c"stripeline_preload_mark", c"__pthread_get_minstack"];

static SURVEY: LazyLock<Survey> = LazyLock::new(Survey::take);

#[derive(Default)]
struct Survey {
    has_replacement: bool,
    /// The address of `__free_hook`, by which `mtrace` and others enter the allocator at any time, before glibc 2.34.
    free_hook: Option<usize>,
}

/// Whether the annex would run code of the program's. It allocates nothing.
pub(crate) fn are_present() -> bool {
    // SAFETY: it is the address of a pointer in the C library or the executable, which are never unloaded.
    let is_set = |hook| unsafe { (hook as *const usize).read_volatile() } != 0;
    SURVEY.has_replacement || SURVEY.free_hook.is_some_and(is_set)
}

impl Survey {
    fn take() -> Self {
        unsafe extern "C" fn visit(object: *mut dl_phdr_info, _: usize, survey: *mut c_void) -> c_int {
            // SAFETY: the loader describes a loaded object, and passes on the address of the survey.
            let (symbols, survey) = unsafe { (SymbolTable::of(&*object), &mut *survey.cast::<Survey>()) };
            let Some(symbols) = symbols else { return 0 };
            let defines_any = |names: &[&CStr]| names.iter().any(|name| symbols.address_of(name).is_some());
            survey.free_hook = survey.free_hook.or_else(|| symbols.address_of(c"__free_hook"));
            if defines_any(&[MARK_OF_LIBC]) {
                return 1;
            }
            survey.has_replacement |=
                [&ALLOCATOR[..], &DESCRIPTOR_CALLS, &MEMORY_AND_LOCK_CALLS].into_iter().any(defines_any)
                    && !defines_any(&MARKS_OF_HARMLESS);
            0
        }
        let mut survey = Self::default();
        // SAFETY: the callback does not unwind, and the survey outlives the call.
        unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut survey).cast()) };
        survey
    }
}

/// A loaded object's dynamic symbols.
struct SymbolTable {
    base: usize,
    names: *const c_char,
    symbols: *const Elf64_Sym,
    index: Index,
}

enum Index {
    Gnu(*const u32),
    SystemV(*const u32),
}

impl SymbolTable {
    /// # Safety
    /// The object must stay loaded for as long as the result is used.
    unsafe fn of(object: &dl_phdr_info) -> Option<Self> {
        const DT_HASH: usize = 4;
        const DT_STRTAB: usize = 5;
        const DT_SYMTAB: usize = 6;
        const DT_GNU_HASH: usize = 0x6fff_fef5;
        let base = object.dlpi_addr as usize;
        // SAFETY: the caller's promise.
        let segments = unsafe { slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) };
        let dynamic = segments.iter().find(|segment| segment.p_type == libc::PT_DYNAMIC)?;
        let entries = base.wrapping_add(dynamic.p_vaddr as usize) as *const [usize; 2];
        let table = |wanted| {
            // SAFETY: the dynamic section is pairs of a tag and a value, up to the tag 0.
            let mut entries = (0..).map(|nth| unsafe { *entries.add(nth) }).take_while(|&[tag, _]| tag != 0);
            let [_, address] = entries.find(|&[tag, _]| tag == wanted)?;
            // The loader has added the base already, unless the section is read-only, as the vDSO's is.
            Some(if address < base { base + address } else { address })
        };
        let gnu = table(DT_GNU_HASH).map(|address| Index::Gnu(address as _));
        let index = gnu.or_else(|| Some(Index::SystemV(table(DT_HASH)? as _)))?;
        Some(Self { base, names: table(DT_STRTAB)? as _, symbols: table(DT_SYMTAB)? as _, index })
    }

    /// `None` unless the object itself defines the symbol, in any version.
    fn address_of(&self, name: &CStr) -> Option<usize> {
        // SAFETY: the loader relies on the same tables.
        unsafe {
            let mut candidates = self.candidates(name).map(|nth| &*self.symbols.add(nth));
            let is_it = |symbol: &&Elf64_Sym| {
                symbol.st_shndx != 0 && CStr::from_ptr(self.names.add(symbol.st_name as usize)) == name
            };
            candidates.find(is_it).map(|symbol| self.base + symbol.st_value as usize)
        }
    }

    /// The places in the table that a symbol of this name could have.
    fn candidates(&self, name: &CStr) -> std::ops::Range<usize> {
        let (Index::Gnu(words) | Index::SystemV(words)) = self.index;
        // SAFETY: the loader relies on the same index.
        let word = |nth| unsafe { *words.add(nth) } as usize;
        if let Index::SystemV(_) = self.index {
            return 0..word(1);
        }
        // Four words and a Bloom filter come first. Each bucket names its first symbol, and an odd hash marks its last.
        let (bucket_count, first_hashed, buckets) = (word(0), word(1), 4 + 2 * word(2));
        let hash = name
            .to_bytes()
            .iter()
            .fold(5381u32, |hash, &byte| hash.wrapping_mul(33).wrapping_add(byte.into()));
        let first = (hash as usize).checked_rem(bucket_count).map_or(0, |bucket| word(buckets + bucket));
        if first == 0 {
            return 0..0;
        }
        let others = (first..).take_while(|nth| word(buckets + bucket_count + nth - first_hashed) & 1 == 0);
        first..first + others.count() + 1
    }
}
