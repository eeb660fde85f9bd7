#include "snapshot/image/translator.hpp"

// The stacks form a list, which only grows. At the top of each are the address of the next, and
// that of the SystemCall that is using it, or zero. That stays if a handler jumps out of the call,
// or its thread is cancelled. A later call at the same address shows so, and takes the stack over.
asm(R"(
    .local translator_stacks
    .comm translator_stacks, 8, 8
    .set translator_stack_size, 65536
    .macro set_signal_mask_from_stack
    mov $14, %eax                       # rt_sigprocmask, which leaves the old mask there.
    mov $2, %edi                        # SIG_SETMASK
    mov %rsp, %rsi
    mov %rsp, %rdx
    mov $8, %r10d
    syscall
    .endm

    .pushsection .text
    .globl tocsin_translator
    .hidden tocsin_translator, tocsin_translate
tocsin_translator:
    lea -128(%rsp), %rsp
    pushfq
    .irp register, rcx, rbp, r9, r8, r10, rdx, rsi, rdi, rax
    push %\register
    .endr
    mov %rsp, %rbp                      # A SystemCall.
    .cfi_startproc
    .cfi_def_cfa %rbp, 208
    .cfi_offset %rip, -144
    .cfi_offset %rbp, -152
    push $-1
    set_signal_mask_from_stack

    lea translator_stacks(%rip), %rcx
.Lnext_stack:
    mov (%rcx), %rcx
    jrcxz .Lnew_stack
    cmp %rbp, 8(%rcx)
    je .Lhas_stack
    xor %eax, %eax
    lock cmpxchg %rbp, 8(%rcx)
    jne .Lnext_stack
    jmp .Lhas_stack
.Lnew_stack:
    mov $9, %eax                        # mmap
    xor %edi, %edi
    mov $translator_stack_size, %esi
    mov $3, %edx                        # PROT_READ | PROT_WRITE
    mov $0x20022, %r10d                 # MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK
    mov $-1, %r8
    xor %r9d, %r9d
    syscall
    test %rax, %rax
    js .Lno_memory
    lea translator_stack_size - 16(%rax), %rcx
    mov %rbp, 8(%rcx)
    mov translator_stacks(%rip), %rax
.Ladd_stack:
    mov %rax, (%rcx)
    lock cmpxchg %rcx, translator_stacks(%rip)
    jne .Ladd_stack
.Lhas_stack:
    mov %rsp, %rdx
    jmp .Ltranslate
.Lno_memory:                            # The thread's own has to do.
    lea -16(%rsp), %rcx
    and $-16, %rcx
    xor %edx, %edx

.Ltranslate:
    mov %rbp, %rdi
    mov (%rsp), %rsi
    lea -512(%rcx), %rsp
    fxsave (%rsp)
    call tocsin_translate
    fxrstor (%rsp)
    lea 512(%rsp), %rcx
    lea -8(%rbp), %rsp
    movq $0, 8(%rcx)

    cmpq $60, (%rbp)                    # exit
    jne .Lreturn
    mov %rbp, %rdi
    call tocsin_system_call
.Lreturn:
    mov %rax, (%rbp)
    set_signal_mask_from_stack
    mov %rbp, %rsp
    .cfi_endproc
    .irp register, rax, rdi, rsi, rdx, r10, r8, r9, rbp, rcx
    pop %\register
    .endr
    popfq
    lea 128(%rsp), %rsp
    jmp *%rcx
    .popsection
)");
