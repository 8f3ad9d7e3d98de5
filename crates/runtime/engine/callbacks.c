/* A reviewed package may call the app's code on first use, and keep what that gives, as `z.lazy` does. Under Node a closure made
   then would last, so the app could count in it. Its variables, and the objects that they lead to, are fixed once the package has it.

   Each variable notes which package's callback made it. The package may run such a closure long before it returns, so those that
   it has stored are also looked for just before that. */

/* Other packages may lie between, as when the callback uses lodash's `mapValues`. */
static uint8_t calling_package(JSContext *ctx, JSStackFrame *frame) {
    if (frame && code_of(frame)->author.package > 1)
        return 0;
    for (int depth = 0; frame && depth < MOST_FRAMES_TO_A_LOAD; depth++, frame = authored(frame->prev_frame)) {
        if (code_of(frame)->author.package > 1 && trust_of(ctx, frame).keeps_callbacks)
            return code_of(frame)->author.package;
    }
    return 0;
}

static void note_callbacks_variable(JSContext *ctx, JSVarRef *variable) {
    JSStackFrame *frame = authored(ctx->rt->current_stack_frame);
    if (!(variable->origin.given_to = calling_package(ctx, frame)))
        return;
    variable->origin.owner = code_of(frame)->author.package ? INSTANCE : APP;
    ctx->rt->extras.draft.has_callbacks_variables = true;
}

/* The reviewed package that has made it, or 0. A class makes its instances in its caller's frame. */
static uint8_t maker_of(JSObject *object) {
    uint8_t of_class = object->shape->proto ? object->shape->proto->origin.package : 0;
    return of_class > 1 ? of_class : object->origin.package;
}

static bool leads_to_callbacks_state(void *parent, void *child) {
    struct Origin holder = ORIGIN(parent), *held = &ORIGIN(child);
    if (IS_SEALED(child) || held->is_late)
        return false;
    bool is_variable = JS_GC_TYPE(child) == JS_GC_OBJ_TYPE_VAR_REF;
    uint8_t maker = is_variable ? holder.package : maker_of(child);
    /* The package may have kept this while the callback still ran, when its variables could not be seen. */
    if (maker == keeping_package)
        return is_first_sight(child);
    if (IS_GUARDED(child))
        return false;
    bool is_within_state = !IS_SEALED(parent) && IS_GUARDED(parent) && holder.given_to == keeping_package;
    /* Any other variable of the app's is the call's own. */
    bool is_state = is_variable && !maker ? held->given_to == keeping_package : is_within_state;
    if (!is_state)
        return !is_variable && !maker && is_first_sight(child);
    /* What another reviewed package has made is judged as if the top level had asked for it. */
    held->owner = maker ? INSTANCE : is_variable ? held->owner : holder.owner;
    held->package = maker, held->given_to = keeping_package, held->is_kept = !maker;
    return IS_GUARDED(child) = IS_INSIDE_GUARDED(child) = true;
}

static void guard_callbacks_state(JSContext *ctx, struct Keeping *keeping) {
    if (!ctx->rt->extras.draft.has_callbacks_variables || !(keeping_package = keeping->callbacks_package))
        return;
    DynBuf found;
    js_dbuf_init(ctx, &found);
    search_newest(ctx->rt, &found, keeping->thing, leads_to_callbacks_state);
    forget_found(&found);
}

/* The engine calls this as a function begins, while something may have been stored. */
static no_inline void before_callback(JSContext *ctx, JSStackFrame *frame) {
    JSObject *function = JS_VALUE_GET_OBJ(frame->cur_func);
    if (IS_SEALED(function) || function->origin.package || function->origin.is_called_back)
        return;
    JSStackFrame *caller = authored(frame->prev_frame);
    if (!caller || code_of(caller)->author.package <= 1)
        return;
    function->origin.is_called_back = true;
    for (struct Keeping *it = ctx->rt->extras.keeping; it; it = it->earlier)
        guard_callbacks_state(ctx, it);
}
