/* Whose each thing of the top level is. That follows from whose code made it, which is noted as it is made.

   Only what a package made while the app was using it could be either's: a cache, or a generator for the app. It counts as made
   for the app, unless that package holds it and the app does not.

   An object that is given to a reviewed package, and that the app does not hold, is as good as that package's: a grammar, say. */

/* In `fixed.rs`. */
uint8_t hence_package_number(const char *file);

_Static_assert(offsetof(JSObject, origin) == ORIGIN_OFFSET && offsetof(JSVarRef, origin) == ORIGIN_OFFSET, "see ORIGIN");

/* A file's name, from its last `node_modules/` on. */
static const char *file_named(JSContext *ctx, JSAtom name, char buffer[static 1024]) {
    const char *file = name ? JS_AtomGetStr(ctx, buffer, 1024, name) : "";
    for (const char *inner; *file && (inner = strstr(file + 1, "node_modules/"));)
        file = inner;
    return file;
}

static struct Author author_of_file(JSContext *ctx, JSAtom name) {
    char buffer[1024];
    const char *file = file_named(ctx, name, buffer);
    if (!*file || *file == '<' || !strncmp(file, "hence?", 6) || !strncmp(file, "node_modules/(", 14))
        return (struct Author){.is_neutral = true};
    return (struct Author){strncmp(file, "node_modules/", 13) ? 0 : hence_package_number(file), .is_loader = strstr(file, "?require")};
}

/* The parser has just read the value for a property. The language gives such a function no name, but the list needs one. */
static void note_assigned_name(JSParseState *s, JSAtom name) {
    if (get_prev_opcode(s->cur_func) == OP_set_name && !list_empty(&s->cur_func->child_list))
        list_entry(s->cur_func->child_list.prev, JSFunctionDef, link)->assigned_name = name;
}

/* A file's outermost function comes here first, and the others from within it. */
static JSValue REPLACES(js_create_function)(JSContext *ctx, JSFunctionDef *definition) {
    if (!definition->parent)
        ctx->rt->extras.compiling = author_of_file(ctx, definition->filename);
    struct Author author = ctx->rt->extras.compiling;
    ctx->rt->extras.has_reviewed_code |= author.package > 1;
    author.begins_load = author.is_loader || (!definition->parent && definition->module);
    author.assigned_name = author.package > 1 ? JS_DupAtom(ctx, definition->assigned_name) : JS_ATOM_NULL;
    JSValue code = stock_js_create_function(ctx, definition);
    if (!JS_IsException(code))
        ((JSFunctionBytecode *)JS_VALUE_GET_PTR(code))->author = author;
    return code;
}

/* The first frame from this one outwards that is the app's or a package's. */
static JSStackFrame *authored(JSStackFrame *frame) {
    while (frame && (!code_of(frame) || code_of(frame)->author.is_neutral))
        frame = frame->prev_frame;
    return frame;
}

/* A deep recursion must not make each new object dear. What is made beyond this is its package's if that holds it. */
#define MOST_FRAMES_TO_A_LOAD 32

static struct Origin origin_of_new(JSRuntime *rt) {
    JSStackFrame *frame = authored(rt->current_stack_frame);
    uint8_t package = frame ? code_of(frame)->author.package : 0;
    if (!package)
        return (struct Origin){.owner = frame ? APP : PACKAGE};
    for (int depth = 0; frame && code_of(frame)->author.package == package && depth < MOST_FRAMES_TO_A_LOAD; depth++) {
        if (code_of(frame)->author.begins_load)
            return (struct Origin){package, .owner = PACKAGE};
        frame = authored(frame->prev_frame);
    }
    return (struct Origin){package, .owner = INSTANCE};
}

static no_inline void note_origin(JSRuntime *rt, void *thing, JSObject *prototype) {
    struct Origin origin = origin_of_new(rt);
    /* A package's class makes its instances in its caller's frame. */
    if (prototype && prototype->origin.package && prototype->origin.package != origin.package)
        origin = (struct Origin){prototype->origin.package, .owner = INSTANCE};
    IS_GUARDED(thing) = IS_INSIDE_GUARDED(thing) = origin.is_late = rt->extras.draft.is_loading;
    rt->extras.has_unsettled_things |= origin.owner != PACKAGE;
    ORIGIN(thing) = origin;
}

/* Whether what is made now will become fixed: at the top level, and while a late module loads. */
static INLINE bool is_setting_up(JSRuntime *rt) {
    return unlikely(!rt->extras.sealed.next || rt->extras.draft.is_loading);
}

static INLINE void note_object(JSContext *ctx, JSObject *object) {
    if (is_setting_up(ctx->rt))
        return note_origin(ctx->rt, object, object->shape->proto);
    JSStackFrame *frame = ctx->rt->extras.has_reviewed_code ? authored(ctx->rt->current_stack_frame) : NULL;
    if (frame && code_of(frame)->author.package > 1)
        object->origin.package = code_of(frame)->author.package;
}

static INLINE void note_variable(JSContext *ctx, JSVarRef *variable) {
    IS_SEALED(variable) = IS_GUARDED(variable) = IS_INSIDE_GUARDED(variable) = false;
    variable->origin = (struct Origin){0};
    if (is_setting_up(ctx->rt))
        note_origin(ctx->rt, variable, NULL);
    else if (ctx->rt->extras.has_reviewed_code)
        note_callbacks_variable(ctx, variable);
}

static INLINE void note_new_property(JSContext *ctx, JSObject *object) {
    if (!is_setting_up(ctx->rt) || !object->origin.package || IS_SEALED(object))
        return;
    JSStackFrame *frame = authored(ctx->rt->current_stack_frame);
    object->origin.is_extended_by_app |= frame && !code_of(frame)->author.package;
}

/* A function's `prototype` and a built-in's methods are made on first use, by whoever comes by. */
static int REPLACES(JS_AutoInitProperty)(JSContext *ctx, JSObject *holder, JSAtom name, JSProperty *slot, JSShapeProperty *key) {
    int failed = stock_JS_AutoInitProperty(ctx, holder, name, slot, key);
    JSObject *made = JS_VALUE_GET_OBJ(slot->u.value);
    if (!failed && JS_IsObject(slot->u.value) && JS_REF_COUNT(made) == 1) {
        made->origin = (struct Origin){holder->origin.package, .owner = holder->origin.owner, .is_late = holder->origin.is_late};
        IS_GUARDED(made) = IS_INSIDE_GUARDED(made) = holder->origin.is_late;
    }
    return failed;
}

/* A walk over objects and variables. Each that it has found comes with the app's variable that led there, if that is known. */
struct Found {
    void *thing;
    JSAtom variable;
};

static _Thread_local struct Search {
    DynBuf *found;
    struct Found parent;
    /* Whether to go on from `child`. It must say so only once for each. */
    bool (*takes)(void *parent, void *child);
} search;

#define FOR_EACH_FOUND(it, list) for (struct Found *it = (void *)(list)->buf; (uint8_t *)it < (list)->buf + (list)->size; it++)

static bool has_origin(void *thing) {
    return JS_GC_TYPE(thing) == JS_GC_OBJ_TYPE_JS_OBJECT || JS_GC_TYPE(thing) == JS_GC_OBJ_TYPE_VAR_REF;
}

static void add_found(DynBuf *found, void *thing, JSAtom variable) {
    /* A search may take a call past its limit, as a copy may. */
    copying++;
    if (dbuf_put(found, (void *)&(struct Found){thing, variable}, sizeof(struct Found)))
        abort();
    copying--;
}

static void search_child(JSRuntime *rt, JSGCObjectHeader *child) {
    if (has_origin(child) && search.takes(search.parent.thing, child))
        add_found(search.found, child, search.parent.variable);
}

/* Adds to `found` all that it leads to by way of things that `takes` takes. */
static void search_from(JSRuntime *rt, DynBuf *found, bool (*takes)(void *, void *)) {
    for (size_t at = 0; at < found->size; at += sizeof(struct Found)) {
        search = (struct Search){found, *(struct Found *)(found->buf + at), takes};
        mark_children(rt, search.parent.thing, search_child);
    }
}

static bool is_first_sight(void *thing) {
    return !ORIGIN(thing).is_found && (ORIGIN(thing).is_found = true);
}

static void forget_found(DynBuf *found) {
    FOR_EACH_FOUND(it, found)
        ORIGIN(it->thing).is_found = false;
    dbuf_free(found);
}

static bool is_plain_data(void *thing) {
    JSObject *object = thing;
    return JS_GC_TYPE(thing) == JS_GC_OBJ_TYPE_JS_OBJECT && !js_class_has_bytecode(object->class_id) &&
           object->class_id != JS_CLASS_BOUND_FUNCTION && object->class_id != JS_CLASS_PROXY &&
           (!object->shape->proto || !object->shape->proto->origin.package);
}

/* The app holds what its variables and the built-ins lead to through its own objects and through plain data. */
static bool app_takes(void *parent, void *child) {
    struct Origin *held = &ORIGIN(child);
    if (IS_SEALED(child) || held->is_held_by_app || held->owner == PACKAGE)
        return false;
    held->is_held_by_app = true;
    if (held->owner == INSTANCE && is_plain_data(child))
        held->owner = RESULT;
    return held->owner != INSTANCE;
}

static bool package_takes(void *parent, void *child) {
    struct Origin holder = ORIGIN(parent), held = ORIGIN(child);
    bool is_kept = !IS_SEALED(child) && held.owner == INSTANCE && held.package == holder.package;
    return is_kept && !held.is_held_by_app && !holder.is_extended_by_app && (ORIGIN(child).owner = PACKAGE, true);
}

/* What the package made for the giver goes with the gift. It goes through no variable of another's, as that would lead to all of that code's state. */
static bool is_given(void *parent, void *child) {
    struct Origin holder = ORIGIN(parent), *held = &ORIGIN(child);
    uint8_t package = holder.given_to ?: holder.package;
    /* What a function is bound to is like its variables. */
    if (holder.given_to && ((JSObject *)parent)->class_id == JS_CLASS_BOUND_FUNCTION)
        return false;
    bool is_foreign = held->owner == APP || (held->package && held->package != package) || (holder.given_to && held->owner != PACKAGE);
    if (!is_foreign || IS_SEALED(child) || held->is_held_by_app || held->given_to || JS_GC_TYPE(child) == JS_GC_OBJ_TYPE_VAR_REF)
        return false;
    held->given_to = package;
    held->given_owner = holder.given_to ? holder.given_owner : holder.owner != PACKAGE;
    return true;
}

static bool is_apps_root(void *thing) {
    return !ORIGIN(thing).package && (ORIGIN(thing).owner == PACKAGE || JS_GC_TYPE(thing) == JS_GC_OBJ_TYPE_VAR_REF);
}

static bool is_packages_own(void *thing) {
    return ORIGIN(thing).package && ORIGIN(thing).owner == PACKAGE;
}

static bool is_reviewed(void *thing) {
    return ORIGIN(thing).package > 1;
}

static bool is_reviewed_packages_own(void *thing) {
    return is_reviewed(thing) && is_packages_own(thing);
}

static void search_among(JSContext *ctx, DynBuf *all, bool (*is_root)(void *), bool (*takes)(void *, void *)) {
    DynBuf found;
    js_dbuf_init(ctx, &found);
    FOR_EACH_FOUND(it, all) {
        if (is_root(it->thing))
            add_found(&found, it->thing, JS_ATOM_NULL);
    }
    search_from(ctx->rt, &found, takes);
    dbuf_free(&found);
}

/* Decides about those of the unsealed things among `all` that packages made for the app, or were given. */
static void settle_owners(JSContext *ctx, DynBuf *all) {
    search_among(ctx, all, is_apps_root, app_takes);
    search_among(ctx, all, is_packages_own, package_takes);
    search_among(ctx, all, is_reviewed_packages_own, is_given);
    search_among(ctx, all, is_reviewed, is_given);
    ctx->rt->extras.has_unsettled_things = false;
}

static void settle_top_level(JSContext *ctx) {
    DynBuf all;
    js_dbuf_init(ctx, &all);
    struct list_head *link;
    list_for_each(link, &ctx->rt->extras.sealed) {
        if (has_origin(link))
            add_found(&all, link, JS_ATOM_NULL);
    }
    settle_owners(ctx, &all);
    dbuf_free(&all);
}

static bool is_new_and_no_packages(void *parent, void *child) {
    return ORIGIN(child).owner != PACKAGE && is_first_sight(child);
}

/* The name of a variable of the app's, or of a global, that leads to `thing`. It is only for an error's words. */
static JSAtom variable_leading_to(JSContext *ctx, void *thing) {
    if (ORIGIN(thing).owner == PACKAGE)
        return JS_ATOM_NULL;
    DynBuf found;
    js_dbuf_init(ctx, &found);
    struct list_head *link;
    list_for_each(link, &ctx->rt->extras.sealed) {
        JSFunctionBytecode *code = JS_GC_TYPE(link) == JS_GC_OBJ_TYPE_JS_OBJECT ? JS_GetFunctionBytecode(JS_MKPTR(JS_TAG_OBJECT, link)) : NULL;
        bool is_apps = code && !code->author.package && !code->author.is_neutral && !code->author.is_loader;
        for (int index = 0; is_apps && index < code->closure_var_count; index++) {
            JSVarRef *variable = ((JSObject *)link)->u.func.var_refs[index];
            if (variable && is_new_and_no_packages(NULL, variable))
                add_found(&found, variable, code->closure_var[index].var_name);
        }
    }
    JSObject *global = JS_VALUE_GET_OBJ(ctx->global_obj);
    for (int index = 0; index < global->shape->prop_count; index++) {
        JSShapeProperty *key = &get_shape_prop(global->shape)[index];
        JSValue value = key->flags & JS_PROP_TMASK ? JS_UNDEFINED : global->prop[index].u.value;
        if (JS_IsObject(value) && is_new_and_no_packages(NULL, JS_VALUE_GET_OBJ(value)))
            add_found(&found, JS_VALUE_GET_OBJ(value), key->atom);
    }
    search_from(ctx->rt, &found, is_new_and_no_packages);
    JSAtom name = JS_ATOM_NULL;
    FOR_EACH_FOUND(it, &found)
        name = it->thing == thing ? it->variable : name;
    forget_found(&found);
    return name;
}
