//! Whether this machine's boot-time clock can be trusted to count every pause.

/// Whether this may be a virtual machine, whose hypervisor can freeze it with all its clocks stopped. A physical machine's
/// boot-time clock runs on even in a suspend.
pub fn may_be_frozen() -> bool {
    // Every x86 hypervisor sets this bit of CPUID. Other processors have no such bit, so they may always be virtual.
    #[cfg(target_arch = "x86_64")]
    return std::arch::x86_64::__cpuid(1).ecx & (1 << 31) != 0;
    #[cfg(not(target_arch = "x86_64"))]
    true
}
