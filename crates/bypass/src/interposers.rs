//! Finds out whether the program has replaced functions of the C library that the annex's threads call.
//!
//! The program's code must never run on those threads. An allocator that was written for one thread has no lock. A tracer logs
//! to a descriptor that it knows by number, and in the annex's table that number is a socket or a user's data file. A sanitizer
//! sees our memory but not our locks. An allocator of our own would not be enough, because the C library calls the program's as
//! each thread starts and ends. So such a process has no annex.
//!
//! The functions in question are all those that this library imports or wraps, so no list of them can fall out of date.
//!
//! This reads the loaded objects' symbol tables itself. `dlsym` skips the compatibility symbols of glibc's `mtrace`, and gives
//! an address in the executable whenever that merely takes a function's address.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ops::Range;
use std::slice;
use std::sync::LazyLock;

use libc::{Elf64_Phdr, Elf64_Sym, dl_phdr_info};

/// Only the C library defines this. The loader prefers its definitions to those of any later object.
const MARK_OF_LIBC: &CStr = c"__ctype_b_loc";
/// Symbols that only the preload library defines, and only the `libpthread` and `librt` of glibc before 2.34. Each of those
/// defines functions that the C library has too, such as `write` and `clock_gettime`.
const MARKS_OF_HARMLESS: [&CStr; 3] = [c"stripeline_preload_mark", c"__pthread_get_minstack", c"__mq_open_2"];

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
        let (mut survey, mut own, mut c_library) = (Self::default(), None, None);
        for_each_object(|object, symbols| {
            if contains(object, Self::take as fn() -> Self as usize) {
                own = Some(symbols);
            } else if c_library.is_none() && symbols.defines(MARK_OF_LIBC) {
                c_library = Some(symbols);
            }
        });
        let Some((own, c_library)) = own.zip(c_library) else { return survey };
        // SAFETY: it takes no pointer.
        let vdso = unsafe { libc::getauxval(libc::AT_SYSINFO_EHDR) } as usize;
        let mut is_past_libc = false;
        for_each_object(|object, symbols| {
            survey.free_hook = survey.free_hook.or_else(|| symbols.address_of(c"__free_hook"));
            is_past_libc |= symbols.base == c_library.base;
            // The kernel's vDSO defines `clock_gettime`, but the loader binds nothing to it.
            let is_harmless = || {
                symbols.base == own.base
                    || contains(object, vdso)
                    || MARKS_OF_HARMLESS.iter().any(|mark| symbols.defines(mark))
            };
            // Our other imports, such as `pow`, come from libraries that compilers replace with their own as a matter of course.
            let is_replaced = |name| symbols.defines(name) && c_library.defines(name);
            survey.has_replacement |= !is_past_libc && !is_harmless() && own.functions().any(is_replaced);
        });
        survey
    }
}

/// Visits the loaded objects in the order in which the loader searches them. `visit` must not panic.
fn for_each_object<F: FnMut(&dl_phdr_info, SymbolTable)>(mut visit: F) {
    unsafe extern "C" fn call<F: FnMut(&dl_phdr_info, SymbolTable)>(
        object: *mut dl_phdr_info,
        _: usize,
        visit: *mut c_void,
    ) -> c_int {
        // SAFETY: the loader describes a loaded object, and passes on the address of the closure. The only tables that are kept
        // beyond this call are this library's and the C library's, which are never unloaded.
        unsafe {
            if let Some(symbols) = SymbolTable::of(&*object) {
                (*visit.cast::<F>())(&*object, symbols);
            }
        }
        0
    }
    // SAFETY: the callback does not unwind, and the closure outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(call::<F>), (&raw mut visit).cast()) };
}

fn segments(object: &dl_phdr_info) -> &[Elf64_Phdr] {
    // SAFETY: only the loader makes these descriptions.
    unsafe { slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) }
}

fn contains(object: &dl_phdr_info, address: usize) -> bool {
    let offset = (address as u64).wrapping_sub(object.dlpi_addr);
    segments(object)
        .iter()
        .any(|it| it.p_type == libc::PT_LOAD && offset.wrapping_sub(it.p_vaddr) < it.p_memsz)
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
        let dynamic = segments(object).iter().find(|segment| segment.p_type == libc::PT_DYNAMIC)?;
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

    fn defines(&self, name: &CStr) -> bool {
        self.address_of(name).is_some()
    }

    /// `None` unless the object itself defines the symbol, in any version.
    fn address_of(&self, name: &CStr) -> Option<usize> {
        let mut candidates = self.candidates(name).map(|nth| self.symbol(nth));
        let (symbol, _) = candidates.find(|&(symbol, its_name)| symbol.st_shndx != 0 && its_name == name)?;
        Some(self.base + symbol.st_value as usize)
    }

    /// The names that the object imports or defines, but for variables. An executable has its own copy of those, such as `stderr`.
    fn functions(&self) -> impl Iterator<Item = &CStr> {
        const STT_OBJECT: u8 = 1;
        let symbols = (1..self.symbol_count()).map(|nth| self.symbol(nth));
        symbols.filter(|(symbol, _)| symbol.st_info & 0xf != STT_OBJECT).map(|(_, name)| name)
    }

    fn symbol(&self, nth: usize) -> (&Elf64_Sym, &CStr) {
        // SAFETY: each place comes from the index, and the loader relies on the same tables.
        unsafe {
            let symbol = &*self.symbols.add(nth);
            (symbol, CStr::from_ptr(self.names.add(symbol.st_name as usize)))
        }
    }

    fn symbol_count(&self) -> usize {
        match self.index {
            Index::SystemV(_) => self.word(1),
            Index::Gnu(_) => {
                (0..self.word(0)).map(|bucket| self.gnu_chain(bucket).end).fold(self.word(1), usize::max)
            }
        }
    }

    /// The places in the table that a symbol of this name could have.
    fn candidates(&self, name: &CStr) -> Range<usize> {
        if let Index::SystemV(_) = self.index {
            return 0..self.symbol_count();
        }
        let hash = name
            .to_bytes()
            .iter()
            .fold(5381u32, |hash, &byte| hash.wrapping_mul(33).wrapping_add(byte.into()));
        (hash as usize).checked_rem(self.word(0)).map_or(0..0, |bucket| self.gnu_chain(bucket))
    }

    /// The places of the symbols in one bucket of a GNU index.
    fn gnu_chain(&self, bucket: usize) -> Range<usize> {
        // Four words and a Bloom filter come first. Each bucket names its first symbol, and an odd hash marks its last.
        let (bucket_count, first_hashed, buckets) = (self.word(0), self.word(1), 4 + 2 * self.word(2));
        let first = self.word(buckets + bucket);
        if first == 0 {
            return 0..0;
        }
        let others =
            (first..).take_while(|nth| self.word(buckets + bucket_count + nth - first_hashed) & 1 == 0);
        first..first + others.count() + 1
    }

    fn word(&self, nth: usize) -> usize {
        let (Index::Gnu(words) | Index::SystemV(words)) = self.index;
        // SAFETY: the loader relies on the same index.
        unsafe { *words.add(nth) as usize }
    }
}
