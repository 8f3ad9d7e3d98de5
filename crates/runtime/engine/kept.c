/* What a reviewed package makes during a call, and keeps in its top level, is fixed for all other code from then on.

   Under Node the next call would be handed the same object, so an app could count in it. A trusted write notes the thing that it
   changes, and when the package returns, all that it has made and left there is guarded. So is what a built-in makes on first
   use, such as a URL's `searchParams`, which no package owns. */

/* Of a large table, only so many of the newest entries are looked at. */
#define NEWEST_ENTRIES 64

struct Keeping {
    struct Keeping *earlier;
    /* The package's outermost frame. */
    JSStackFrame *frame;
    /* It is held, and has `is_keeping`. */
    void *thing;
    /* The package, if it keeps what its callbacks make. */
    uint8_t callbacks_package;
};

/* The frame at whose end the things that `writer` stores count as kept. There is none if its package only leaves them behind. */
static JSStackFrame *keeper_of(JSContext *ctx, JSStackFrame *writer) {
    struct Trust trust = trust_of(ctx, writer);
    JSStackFrame *keeper = NULL;
    for (JSStackFrame *frame = writer; trust.may_keep && frame && code_of(frame)->author.package == code_of(writer)->author.package;
         frame = authored(frame->prev_frame))
        keeper = trust_of(ctx, frame).keeps ? frame : keeper;
    return keeper;
}

static void note_keeping(JSContext *ctx, JSStackFrame *writer, void *thing) {
    JSStackFrame *keeper = ORIGIN(thing).is_keeping ? NULL : keeper_of(ctx, writer);
    if (!keeper)
        return;
    struct Extras *extras = &ctx->rt->extras;
    struct Keeping keeping = {extras->keeping, keeper, thing, trust_of(ctx, keeper).keeps_callbacks ? code_of(keeper)->author.package : 0};
    extras->keeping = copy_of(&keeping, sizeof(keeping), sizeof(keeping));
    extras->keeper = keeper;
    ORIGIN(thing).is_keeping = true;
    JS_REF_COUNT(thing)++;
}

/* 0 for a built-in, whose objects bear the number of whoever called it. */
static _Thread_local uint8_t keeping_package;

/* It goes through closures' variables, which only their own code can write. */
static bool is_newly_kept(void *parent, void *child) {
    if (IS_SEALED(child) || ORIGIN(child).is_late || ORIGIN(child).is_kept)
        return false;
    if (JS_GC_TYPE(child) == JS_GC_OBJ_TYPE_VAR_REF)
        return ORIGIN(child).is_kept = true;
    JSObject *object = child;
    bool is_collection = object->class_id == JS_CLASS_MAP || object->class_id == JS_CLASS_SET;
    bool is_plain = object->class_id == JS_CLASS_OBJECT || object->class_id == JS_CLASS_ARRAY || js_class_has_bytecode(object->class_id);
    if ((keeping_package && object->origin.package != keeping_package) || !(is_collection || is_plain))
        return false;
    object->origin.package = keeping_package;
    IS_INSIDE_GUARDED(object) = is_collection;
    return IS_GUARDED(object) = object->origin.is_kept = true;
}

static void find_newest(JSRuntime *rt, JSObject *object) {
    bool is_map = JS_GC_TYPE(object) == JS_GC_OBJ_TYPE_JS_OBJECT && object->class_id >= JS_CLASS_MAP && object->class_id <= JS_CLASS_WEAKSET;
    if (is_map) {
        struct list_head *all = &object->u.map_state->records, *link = all->prev;
        for (int count = 0; count < NEWEST_ENTRIES && link != all; count++, link = link->prev) {
            JSMapRecord *record = list_entry(link, JSMapRecord, link);
            /* No other call could ask a weak map for an object that this one has made. */
            if (!record->empty && (!object->u.map_state->is_weak || is_sealed_object(record->key)))
                JS_MarkValue(rt, record->value, search_child);
        }
    } else if (JS_GC_TYPE(object) == JS_GC_OBJ_TYPE_JS_OBJECT && object->shape->prop_count > NEWEST_ENTRIES) {
        for (int index = object->shape->prop_count - NEWEST_ENTRIES; index < object->shape->prop_count; index++) {
            if (get_shape_prop(object->shape)[index].atom && !(get_shape_prop(object->shape)[index].flags & JS_PROP_TMASK))
                JS_MarkValue(rt, object->prop[index].u.value, search_child);
        }
    } else if (JS_GC_TYPE(object) == JS_GC_OBJ_TYPE_JS_OBJECT) {
        mark_children(rt, (JSGCObjectHeader *)object, search_child);
    } else {
        JS_MarkValue(rt, *((JSVarRef *)object)->pvalue, search_child);
    }
}

static void search_newest(JSRuntime *rt, DynBuf *found, void *thing, bool (*takes)(void *, void *)) {
    search = (struct Search){found, {thing}, takes};
    find_newest(rt, thing);
    search_from(rt, found, takes);
}

static bool is_within(JSStackFrame *inner, JSStackFrame *outer) {
    while (inner && inner != outer)
        inner = inner->prev_frame;
    return inner;
}

/* The engine calls this as `extras.keeper` returns or waits. */
static no_inline void guard_kept(JSContext *ctx, JSStackFrame *ending) {
    struct Extras *extras = &ctx->rt->extras;
    DynBuf found;
    js_dbuf_init(ctx, &found);
    for (struct Keeping *it; (it = extras->keeping) && !is_within(ending->prev_frame, it->frame); js_free(ctx, it)) {
        extras->keeping = it->earlier;
        ORIGIN(it->thing).is_keeping = false;
        guard_callbacks_state(ctx, it);
        keeping_package = code_of(ending)->author.package;
        found.size = 0;
        search_newest(ctx->rt, &found, it->thing, is_newly_kept);
        release_thing(ctx, it->thing);
    }
    extras->keeper = extras->keeping ? extras->keeping->frame : NULL;
    dbuf_free(&found);
}
