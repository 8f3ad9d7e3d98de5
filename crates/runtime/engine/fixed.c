/* A call may not change the top level. Its change would end with it, so a counter there would give every call the same id.

   `drafts.c` brings each first write to `judge`. The call fails unless the code that wrote is trusted with things of that owner.
   `owners.c` says whose a thing is, and `fixed.rs` which packages are trusted. No package may change what is the app's.
   One that has not been reviewed may not even change what the app made and gave it. */

/* In `fixed.rs`. */
bool hence_is_reviewed(const char *file, const char *function, bool is_instance);
bool hence_is_allowed(const char *lines, const char *file, enum Owner owner);

static bool is_reviewed(JSContext *ctx, const char *file, JSObject *function, bool is_instance) {
    JSValue name = peek(function, JS_ATOM_name);
    const char *text = JS_IsString(name) ? JS_ToCString(ctx, name) : NULL;
    bool is_listed = hence_is_reviewed(file, text ?: "", is_instance);
    JS_FreeCString(ctx, text);
    return is_listed;
}

/* `lines` are for `hence_is_allowed`, and must outlive the engine. */
void hence_allow(JSRuntime *rt, const char *lines) {
    rt->extras.allowed = lines;
}

static void note_refused(JSRuntime *rt, struct Change *change) {
    struct Owned owned = owner_of(rt, change);
    if (!rt->extras.refused.file)
        rt->extras.refused = (struct Refused){JS_DupAtomRT(rt, change->file ?: JS_ATOM_empty_string), owned.variable, is_given(drafting, change) ? APP : owned.owner};
}

static bool is_of_pattern(struct Change *change) {
    return change->kind == OF_PROPERTIES && ((JSObject *)change->target)->class_id == JS_CLASS_REGEXP;
}

/* Compilers copy helpers into many packages, and some of those replace themselves with a built-in on first use. */
static bool is_compilers_helper(JSContext *ctx, JSStackFrame *frame, struct Change *change) {
    JSFunctionBytecode *code = code_of(frame);
    char buffer[64];
    for (int index = 0; index < code->closure_var_count; index++) {
        JSVarRef *variable = JS_VALUE_GET_OBJ(frame->cur_func)->u.func.var_refs[index];
        if (variable == change->target && JS_IsFunction(ctx, *variable->pvalue))
            return hence_is_reviewed("*", JS_AtomGetStr(ctx, buffer, sizeof(buffer), code->closure_var[index].var_name), false);
    }
    return false;
}

/* The writer is the innermost code that is not neutral. It is trusted if it, or a caller within its own package, has been reviewed. */
static bool is_writer_trusted(JSContext *ctx, struct Change *change) {
    char buffer[1024], package[1024];
    size_t length = 0;
    enum Owner owner = owner_of(ctx->rt, change).owner;
    const char *allowed = ctx->rt->extras.allowed ?: "";
    for (JSStackFrame *frame = ctx->rt->current_stack_frame; frame; frame = frame->prev_frame) {
        JSFunctionBytecode *code = code_of(frame);
        const char *file = file_of(ctx, code, buffer);
        if (!is_neutral(file) && !change->file) {
            change->file = JS_DupAtom(ctx, code->filename);
            if (*allowed && hence_is_allowed(allowed, file, is_given(ctx, change) ? APP : owner))
                return true;
            if (is_apps_file(file))
                return false;
            if (is_compilers_helper(ctx, frame, change))
                return true;
            memcpy(package, file, length = 14 + strcspn(file + 13, "/"));
        }
        if (!is_neutral(file) && strncmp(file, package, length))
            return false;
        if (!is_neutral(file) && is_reviewed(ctx, file, JS_VALUE_GET_OBJ(frame->cur_func), owner == INSTANCE))
            return owner <= INSTANCE;
    }
    return !change->file && hence_is_allowed(allowed, "", owner);
}

static void judge(JSContext *ctx, struct Change *change) {
    JSStackFrame *frame = ctx->rt->current_stack_frame;
    change->file = JS_ATOM_NULL, change->settled = JS_UNDEFINED, change->verdict = TRUSTED;
    ctx->rt->extras.has_late_modules |= change->kind == OF_MODULE;
    /* Awaiting a promise, or importing a module, adds to its list of waiters. A native closure is copied whenever it is called. */
    int class = change->kind == OF_INSIDE ? ((JSObject *)change->target)->class_id : 0;
    if (change->kind == OF_MODULE || class == JS_CLASS_PROMISE || class == JS_CLASS_C_FUNCTION_DATA || is_writer_trusted(ctx, change))
        return;
    if (code_of(frame) && file_contains(ctx, code_of(frame), "?require")) {
        /* The bundler's code notes that a CommonJS file has begun, or has run. */
        if (change->kind == OF_VARIABLE)
            settle_modules(ctx, frame->prev_frame);
        ctx->rt->extras.has_late_modules = true;
        change->verdict = change->kind == OF_VARIABLE ? SETS_UP : TRUSTED;
    } else if (is_loading(ctx, frame) && ((change->kind != OF_BYTES && !IS_SEALED(change->target)) || is_late_variable(&ctx->rt->extras.draft, change->target))) {
        change->verdict = SETS_UP;
    } else {
        change->verdict = UNTRUSTED;
        if (!is_of_pattern(change))
            note_refused(ctx->rt, change);
    }
}

/* Judges a write to what a late module made, if that is what `target` is. */
static bool is_late(int kind, void *target) {
    if (IS_SEALED(target))
        return false;
    struct Change change = {.kind = kind, .target = target};
    judge(drafting, &change);
    JS_FreeAtom(drafting, change.file);
    drafting->rt->extras.may_late_things_grow |= change.verdict == SETS_UP;
    if (change.verdict == TRUSTED)
        IS_GUARDED(target) = IS_INSIDE_GUARDED(target) = false;
    return true;
}

static void judge_settled(JSContext *ctx, struct Change *change) {
    if (JS_IsSameValue(ctx, change->settled, *((JSVarRef *)change->target)->pvalue))
        return;
    char buffer[1024];
    if (!strstr(JS_AtomGetStr(ctx, buffer, sizeof(buffer), change->file), "?require"))
        note_refused(ctx->rt, change);
}

/* Every search sets its pattern's `lastIndex`, so patterns are judged by how the call leaves them. A package's may stop anywhere. */
void hence_judge_end(JSContext *ctx) {
    struct Draft *draft = &ctx->rt->extras.draft;
    for (uint32_t at = 0; at < draft->count; at++) {
        struct Change *before = &draft->changes[at];
        JSObject *now = before->target;
        if (before->verdict == SETTLED)
            judge_settled(ctx, before);
        if (before->verdict != UNTRUSTED || !is_of_pattern(before))
            continue;
        bool is_same = now->shape->prop_count == before->shape->prop_count && now->u.regexp.pattern == before->body.regexp.pattern;
        for (int index = owner_of(ctx->rt, before).owner <= INSTANCE; is_same && index < now->shape->prop_count; index++) {
            bool are_values = !((get_shape_prop(now->shape)[index].flags | get_shape_prop(before->shape)[index].flags) & JS_PROP_TMASK);
            is_same = !are_values || JS_IsSameValue(ctx, now->prop[index].u.value, before->properties[index].u.value);
        }
        if (!is_same)
            note_refused(ctx->rt, before);
    }
}

/* The first change that was refused since this was last asked. Its variable may be unknown. */
void *hence_take_refused_change(JSRuntime *rt) {
    struct Refused refused = rt->extras.refused;
    if (likely(!refused.file))
        return NULL;
    static _Thread_local struct {
        char file[1024], variable[1024];
        enum Owner owner;
    } named;
    named.owner = refused.owner;
    char buffer[1024];
    snprintf(named.file, sizeof(named.file), "%s", JS_AtomGetStrRT(rt, buffer, sizeof(buffer), refused.file));
    snprintf(named.variable, sizeof(named.variable), "%s", JS_AtomGetStrRT(rt, buffer, sizeof(buffer), refused.variable ?: JS_ATOM_empty_string));
    JS_FreeAtomRT(rt, refused.file);
    rt->extras.refused.file = JS_ATOM_NULL;
    return &named;
}
