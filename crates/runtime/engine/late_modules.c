/* A module that a call imports or requires runs anew in each call. It may set itself up, and is then as fixed as the top level.

   A *load* is the module's code, that of the modules which it needs, and every promise job that those begin. None of the call's
   own jobs runs meanwhile. All that a load makes is *late*, as are the variables and functions that such a module declares.
   A late thing is guarded from the start, and only a load may change it. It needs no copy unless it is sealed. */

/* Whether it may no longer change, for the things that no draft can hold and no comparison can judge. */
static INLINE bool is_fixed(JSContext *ctx, void *thing) {
    return unlikely(IS_GUARDED(thing) || IS_INSIDE_GUARDED(thing) || IS_SEALED(thing)) && (IS_SEALED(thing) || !ctx->rt->extras.draft.is_loading);
}

static bool is_new_and_late(void *parent, void *child) {
    return !IS_SEALED(child) && ORIGIN(child).is_late && is_first_sight(child);
}

/* What a load made lasts only if something sealed has been changed to hold it. */
static void settle_load(JSContext *ctx) {
    struct Draft *draft = &ctx->rt->extras.draft;
    DynBuf all;
    js_dbuf_init(ctx, &all);
    for (struct Change *change = draft->changes; change < draft->changes + draft->count; change++) {
        if (change->kind <= OF_INSIDE)
            add_found(&all, change->target, JS_ATOM_NULL);
    }
    search_from(ctx->rt, &all, is_new_and_late);
    settle_owners(ctx, &all);
    forget_found(&all);
}

/* False if this is only a part of a load, or of the top level. */
static bool begin_load(JSRuntime *rt, struct list_head *calls_jobs) {
    if (is_setting_up(rt))
        return false;
    init_list_head(calls_jobs);
    move_all(&rt->job_list, calls_jobs);
    return rt->extras.draft.is_loading = true;
}

/* `result` is what the module's code gave. The first failure is what the load gives. */
static JSValue end_load(JSContext *ctx, struct list_head *calls_jobs, JSValue result) {
    JSRuntime *rt = ctx->rt;
    JSValue error = JS_IsException(result) ? JS_GetException(ctx) : JS_UNINITIALIZED;
    JSContext *same;
    for (int status; !JS_IsUncatchableError(error) && (status = JS_ExecutePendingJob(rt, &same));) {
        if (status < 0 && (JS_IsUninitialized(error) || JS_IsUncatchableError(rt->current_exception)))
            set_value(ctx, &error, JS_GetException(ctx));
        else if (status < 0)
            JS_FreeValue(ctx, JS_GetException(ctx));
    }
    move_all(calls_jobs, &rt->job_list);
    rt->extras.draft.is_loading = false;
    if (rt->extras.has_unsettled_things)
        settle_load(ctx);
    if (JS_IsUninitialized(error))
        return result;
    /* The error is for the caller, who may add to it. */
    if (JS_IsObject(error) && !is_sealed_object(error))
        IS_GUARDED(JS_VALUE_GET_OBJ(error)) = false;
    JS_FreeValue(ctx, result);
    return JS_Throw(ctx, error);
}

static JSValue REPLACES(js_evaluate_module)(JSContext *ctx, JSModuleDef *module) {
    struct list_head jobs;
    bool is_whole = begin_load(ctx->rt, &jobs);
    JSValue result = stock_js_evaluate_module(ctx, module);
    return is_whole ? end_load(ctx, &jobs, result) : result;
}

/* Its argument is the bundler's function `load`, which runs a file for `require`. */
static JSValue require_as_load(JSContext *ctx, JSValueConst receiver, int count, JSValueConst *arguments) {
    struct list_head jobs;
    bool is_whole = begin_load(ctx->rt, &jobs);
    JSValue result = JS_Call(ctx, arguments[0], JS_UNDEFINED, 0, NULL);
    return is_whole ? end_load(ctx, &jobs, result) : result;
}

static int wrap_loader(JSContext *ctx, JSValue *load, JSValueConst wrapper) {
    JSValue bound = js_function_bind(ctx, wrapper, 2, (JSValueConst[]){JS_UNDEFINED, *load});
    return JS_IsException(bound) ? -1 : (set_value(ctx, load, bound), 0);
}

/* A module's variables and its `import.meta` are not made by its own code. */
static int prepare_module(JSContext *ctx, JSModuleDef *module, JSValueConst wrapper) {
    JSFunctionBytecode *code = JS_GetFunctionBytecode(module->func_obj);
    if (!code)
        return 0;
    struct Author author = code->author;
    struct Origin origin = {author.package, .owner = author.package || author.is_neutral ? PACKAGE : APP,
                            .is_late = module->status <= JS_MODULE_STATUS_LINKED};
    JSValue meta = JS_GetImportMeta(ctx, module);
    if (JS_IsException(meta))
        return -1;
    JS_VALUE_GET_OBJ(meta)->origin = origin;
    JS_FreeValue(ctx, meta);
    for (int index = 0; index < code->closure_var_count; index++) {
        if (code->closure_var[index].closure_type != JS_CLOSURE_MODULE_DECL)
            continue;
        JSVarRef *variable = JS_VALUE_GET_OBJ(module->func_obj)->u.func.var_refs[index];
        variable->origin = origin;
        if (!JS_GetFunctionBytecode(*variable->pvalue))
            continue;
        if (origin.is_late)
            JS_VALUE_GET_OBJ(*variable->pvalue)->origin = origin;
        char name[8];
        bool is_load = author.is_loader && !strcmp(JS_AtomGetStr(ctx, name, sizeof(name), code->closure_var[index].var_name), "load");
        if (is_load && wrap_loader(ctx, variable->pvalue, wrapper))
            return -1;
    }
    return 0;
}

static int prepare_modules(JSContext *ctx) {
    JSValue wrapper = JS_NewCFunction(ctx, require_as_load, "require", 1);
    int failed = JS_IsException(wrapper);
    struct list_head *link;
    list_for_each(link, &ctx->loaded_modules)
        failed = failed || prepare_module(ctx, list_entry(link, JSModuleDef, link), wrapper);
    JS_FreeValue(ctx, wrapper);
    return -failed;
}
