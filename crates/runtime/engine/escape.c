/* Rust cannot call a function that returns twice. See escape.rs. */
#include <setjmp.h>
#include <stdbool.h>

bool hence_run_escapably(void (*run)(void *work, void *landing), void *work) {
    sigjmp_buf landing;
    if (sigsetjmp(landing, 0))
        return false;
    run(work, &landing);
    return true;
}

void hence_escape(void *landing) {
    siglongjmp(*(sigjmp_buf *)landing, 1);
}
